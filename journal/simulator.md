# The simulator

## The problem

The record protocol is our own, and the earlier design study had model-checked only part of it. The engine's mirrors
and hedges had not been checked at all. Real processes give a few faults a second and never the same run twice, and
an unprivileged test cannot partition them or drop their unsynced writes.

## Choices

- **Host the real actors.** `node/assembly.h` builds each lane for a real node and for the simulator alike. Only the
  transport, the clock, the store and the loading of weights are stand-ins.
- **Real arithmetic on a three-layer model,** not made-up tokens. A stale cache row or a doubled expert shows only if
  the numbers are real. Every token's hidden state is compared with the reference's, since a wrong state seldom changes
  the very next token. A seed takes about 20 ms and makes about 360 tokens.
- **Durability is checked by recovering, not by reading the disks.** Determinism hides a lost token: the cluster just
  computes it again, and the history looks perfect. So at random deliveries the simulator copies the disks, wipes a
  minority and starts bare replicas on them. This needs no knowledge of the stored format. It is the rule that catches
  the planted "deliver before saving" and "skip fsync" first, within five seeds.
- **Processes, not threads,** so that a failed assertion or a hang is pinned on its seed and the run goes on.

## A clean first run was a warning

The first version had 1 failure in 20,000 seeds. Its counters explained why: in 8,000 seeds a reader stalled 4 times,
a seal was lifted 12 times, and no cancel ever timed out. Answers take milliseconds and faults were mostly shorter than
the timeouts. The second version added long faults, slower links, a token log small enough to wrap, seeds that
specialise in a few kinds of fault, and ambushes: a fault aimed at the sender or receiver of a message whose kind is
drawn evenly, so that a rare message is hit as often as a heartbeat. In 12,000 seeds those three counts became 894, 74
and 84, and every later bug below came from this version.

## Bugs found

| About one seed in | Bug | Fix |
|---|---|---|
| 20,000 | A wiped member called itself current before what it had merged was on its disk. An operator who then replaced the next member could lose records | `current` waits for the commit |
| 12,000 | A reader joined a look-up that had begun before the stream existed, on a frozen node, and was told that an acknowledged stream was unknown | A reader that joins late gets a look-up of its own |
| 8,000 | A record expired while its coordinator was still trying to end it, and stayed watched for ever. Its readers could only stall | The view says that it has expired, and readers are told |
| 100,000 | Two members passed an expired stream back and forth, each having read its tombstone before getting the copy. It could be neither read nor denied | The tombstone is listed again whenever such a copy turns up |
| 30,000 | Heartbeats held up by a pause or a partition made peers' clocks look slow. New requests got early deadlines, and after a long freeze a node took its own clock to be wrong and sent its readers away | A clock that falls back is believed only after four separate arrivals |
| 200,000 | A repeated `Idempotency-Key` made a record that looked new, so a wiped member helped a cancelled stream run on while the peers that knew were away | A member that is known to have lost data stays out of keyed streams until it is current. Such requests get 503 meanwhile if it is needed for the majority |
| 200,000 | A member with a full disk knew an ending only in memory. Its peers counted that and kept no tombstone; it crashed, and brought the cancelled stream back after it had expired | Only an ending on disk counts |

It found no wrong token or hidden state in the engine.

One finding is not fixed. A disk restored from before a stream that has since expired everywhere can bring that stream
back, to end anew (about one seed in 12,000). Closing that needs a tombstone for every stream on every disk, wiped ones
included, until its deadline plus the retention, and then a short retention would not bound the disk. It is a stated
limit in `docs/guarantees.md`, and the simulator does not compare such a stream's endings.

## Where the simulator itself was wrong

- It gave recovery a fixed 60 s. With 15 ms links, a 240-token answer in the per-layer layout needs that long while
  healthy. The rule is now 30 s without a new token or ending.
- It counted a coordinator that had crashed before ever catching up as an intact disk, and demanded recovery without an
  operator while a peer stayed down. Nobody can tell that disk from a wiped one, and the design has it wait. The
  operator may now declare the peer lost in that case.
- A restart could trigger a crash of many nodes, whose restarts triggered more. Three seeds in 100,000 never ended. A
  seed now has at most 100 faults.

## The paths that it did not reach

Nine counted paths never ran in 10,000 seeds. None was dead code.

| Paths | What reaches them now |
|---|---|
| Three for divergence | In one seed in ten, hubs change some tokens on their way to the record. "No version on a majority" needs three versions or a lost member, and runs about once in 20,000 seeds |
| Two for an overruled ending | A fault that stops a peer, waits, then rolls a disk back and swaps that peer for the witness |
| A stuck write, a reply too large, an unconfirmed reader, a reused id | Disks that hang, 600 KB requests, readers that ask for the latest state, and a key sent again after expiry |

The simulator had always been able to draw an unnoticed rollback, and its checker would have called that a violation; it
passed 100,000 seeds because the order is so rare. Making the order common meant saying which streams it excuses
(`tests/sim/excuses.cc`). Excusing every stream of such a seed, as the record simulation does, would hide bugs. A stream
is excused only if the damaged member spoke for it before catching up, and only if some peer could not have noticed.

That showed two effects of an unnoticed rollback which the docs had not stated. A complete stream can be reported as
running while it is computed again (one seed in 12,000). Tokens delivered past a hidden ending are dropped if everyone
who knew that they were saved restarts before the witness returns (one in 44,000).

Computing takes no simulated time, so the simulator says nothing about hot parts or about hedging under load.

## A false alarm from the progress rule

Seed 3858757079 at d62da51 failed with "service did not return". The workers had room for one long stream, and a
background stream with no reader was using it, at 7 tokens a second over 11 ms links. Two other streams rightly waited
for more than 30 s, getting resumable errors, and the rule counted only tokens that a client saw. It now also counts each
index, once, of a background stream that no client is waiting for. An answer is finite, so every stream that a client
awaits must still end, and a loop of replays is still caught.

## Four seeds in 600,000

100,000 clean seeds had been taken for proof. The next 100,000 had two failures, and 400,000 more had two others.

| Seed and commit | Cause | Change |
|---|---|---|
| 665624245, 975e961 | A cancel was on two disks, expired, and one of them was wiped. The wiped member read its peer's tombstone, had nothing to apply it to, and then copied the third member's unfinished record. Those two were a majority | A member that is catching up inherits tombstones. The first guess, a key sent again after expiry, was wrong |
| 665600963, 975e961 | A hub told only the runners that had answered its latest question that a waiting stream had left. The others kept room for it for 2 s. Readers timed out and came back every 2 s, so the head of the queue was always a stream that had gone, and empty workers served nobody | Every runner is told, and a stream has one place in a queue, its latest driver's |
| 4285954020, aeba09e | A restarted member with a wild clock took the median of its own, a live peer's, and a dead peer's last heartbeats, which a cut had held for 0.9 s. A deadline came that much early | Only the clocks of peers greeted since the start count |
| 4285911828, aeba09e | A miscomputed stream had two versions, and the operator declared the third member lost | The checker was wrong: that is a lost disk, and the two that are left are the same whichever version had been delivered. It had counted only wipes and rollbacks |

A summary has no deadline, so an inherited tombstone is kept for the longest that one could be. Adding the field would
have changed the protocol's version, and with it ruled out a rolling upgrade.

## Checkpoints had never been simulated

The micro model's context was 512 positions, and so was the distance between its checkpoints. No seed ever wrote one, and the counters did not say so, because
a path that never runs prints no line.

| Option | Why not, or why |
|---|---|
| A setting for the distance | A knob that only tests would use |
| A context of 2,048 | Tight memory is sized by the longest stream, and would no longer be tight for the others |
| **A second model with wider experts, for every third seed** | It counts as heavy, so it has a checkpoint every 128 positions, and its way of choosing passes had not been simulated either. A seed takes 50 ms on average, up from 28 |

Only the last was built. A swapped checkpoint gets the contents of another file of its size, since the size alone would give away any other. A stream's id is drawn
at random or is a hash of its whole request, so an earlier life of an id has the same rows. The stale files that could do harm are another stream's, span's or position's.

Seeds 1 to 100,000 at eaa6fbf restored 11,714 checkpoints and refused 3,502, with no wrong state. Two of them failed for other reasons:

| Seed | Cause | Change |
|---|---|---|
| 12609 | A keyed request looked for an earlier attempt, queued, looked for a twin that could not be opened, and only then began to be saved: 11 s without a word | The look for a twin counts as time in the queue |
| 89153 | A second run differed. Runners remembered caches by address after they were freed, so a new one could pass for an old one. It changed only when messages left | They share the cache while they remember it |

Starting a stream afresh after five lost batches in a row has still never run. Breaking a link at every batch did not reach it, since the hub hears of a broken link.

## Further rules in 0.14.0

It also checks these rules:

- Whatever a client has heard would survive wiping a minority of the disks.
- Erased streams and their follow-ups stay gone. No read that begins after a stream's expiry opens it.
- A majority of [proved disks](../docs/operating/restarts.md#restarts) serves, ends, erases and counts streams with no operator. Some crashes are reboots, and only those can excuse a snapshot. Each of the first five workers must be able to vouch for every current coordinator.
- No row is mirrored, named or offered before its token is drawn. Half the seeds have a [drafter](../docs/using/speculation.md) that knows the answers, and errs at random.
- Usage is counted, and no hub runs more than 64 tokens ahead of its saves.
- Users cannot reach each other's streams, no salvaged disk or disputed time is trusted, and nothing leaks.

It has one model, and no dated prompts, scores, revocations or restores.
`tests/sim/excuses.cc` lists the rules that are waived when a fault goes beyond the promises' assumptions, and `tests/sim/silence.cc` how long each kind of client may wait.
