# Guests: saving in one group, computing in another

**The problem.** A stream was saved and computed in one group. When that group lost every holder of one part, its streams stalled and its keys got 503, while other groups with the same model stood idle. A keyed request also had to wait in its own group however full that was, and several models behind one address need any group to save a stream of any model. [The manual](../docs/internals/architecture.md#several-groups) has the result.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Move the record to the other group | A second replication protocol. Ids, keys, erasure and usage all name the group |
| The keeper's hubs use foreign workers | Every hub needs each group's roster, head and budget, and every step crosses between sites |
| The keeper talks to foreign hubs | It bypasses the host's admission, and hubs would have to know who to answer |
| **Through the host's control lane** | Chosen. Hubs and runners do not know what a guest is. A token takes one more hop, which delays it but does not slow the stream |

## Decisions

**Nothing is sent again.** Driving messages were local and never lost, and one lost `TokensSaved` stalls a stream for good. A session only detects a loss. The cure is the one that every failure has: start again from the saved tokens. Heartbeats that list every guest would mend losses too, but grow with the load.

**`Hosts` keeps no prompts.** The first sketch queued each order until a host was chosen and its link had room. That copies every prompt, and an order goes stale while tokens are saved. Instead `place()` says "not yet", and the caller is told when to ask again.

**A doubted host is probed, not timed out.** After a fixed time, a frozen host would be given streams again and again. Probing also lets a host that is farther than the first 200 ms of patience be used.

**Silent workers count as lost after 0.5 s,** because `silence_timeout_s` alone would use up the second that a pause may take. The roster is unchanged. A false alarm starts replays elsewhere, so streams that have not got going turn back.

**A wait for room is weighed against the replay.** A flat second would throw away a cached 100,000-token prompt to save a short wait. The stream waits as long as the move could cost. Hosts tell a *number* of spare streams, since with a flag a whole queue would move to a host with one free place.

Where the first design was dropped:

| It had | Now | Why |
|---|---|---|
| A coordinator that alone has lost its workers hands over | It borrows too | A gateway has moved its readers to a peer by then, and a direct reader gets tokens instead of an error |
| `Condition` split in two, and `serving` without coverage | Both unchanged | Borrowing just counts as coverage. New streams without keys should avoid a group that borrows |
| Guests known by the group in their id | By a table | The table is needed anyway, for two keepers |
| The host checks token limits | Only the fingerprint | The keeper checks against the same model, at every start |

**Two traps, both with tests that fail without the guard.** A gateway can send two attempts with one id for different models, so a host chosen for one must not be kept for the other. And a key that is used again gives one id another prompt, so a token carries its start's driver number.

**Found in review (by a model).** A group saved a request whose id named another group. As a guest it could then replace that group's own stream at a hub. Such a request is now refused.

**A wrong first version** ended every session as soon as a host took no new streams. A low disk then stopped guests that had nowhere else to go, while the host's own streams went on.

**A race that guests uncovered.** API lanes heard of their own group's lost workers up to 250 ms late. A request in that time used to be refused and then passed on; now it became a guest, with a needless hop. The lanes are told at once.

**Found by the simulator.** A move skipped the check that a takeover makes of the saved tokens, so a broken machine's impossible token crashed the host. Every start now has it (`GuestsTest.AStreamWithAnImpossibleTokenEndsInsteadOfMoving`). And after a runner was cut off, a prompt waited 1.1 s for the roster to drop it, to save 300 rows. A light model now waits about 0.6 s. A heavy one with a long context still waits for the roster, since its rows are worth far more.

## Pauses

`bench/large_losses.py`: `fernhollow` in three groups on three sites, 8 ms apart, with 60 users of the OpenAI SDK behind a gateway. It ran on 16 cores of an AMD Zen 5 whose other cores and disk were overloaded, hence the long pauses before any fault. The pauses include the replays. None of about 290 requests in each run failed or differed from the reference.

| Lost for good | Runs | Longest pause before, ms | After |
|---|---|---|---|
| A group's workers: killed; frozen; cut off | 1 each | 151; 271; 321 | 218; 493; 587 |
| The same, frozen, with 40 users and prompts of 1,000 tokens (192 requests) | 1 | 98 | 598 |
| A site: killed; frozen | 1 each | 261; 215 | 296; 200 |
| A site: cut off | 2 | 235, 191 | 228, 288 |

An earlier build gave 601, 492 and 324 ms for killed workers, frozen workers and a frozen site. On four crowded cores pauses were 0.5 to 1.8 s before the fault and 1.0 to 3.0 s after, and still no request failed.

**With saturated workers the replays dominate.** Here 300 users of the default load ran on 12 workers of one thread, and four of those were lost, with about 90 streams of 2,000 rows. No stream failed.

| One run each | Longest pause, s | As many rows as new prompts on the idle survivors, s |
|---|---|---|
| Killed | 2.6 | 1.3 |
| Frozen | 3.9 | 3.8 |

The last column shows how noisy the machine was. But a replay does take longer than on idle workers, because it shares each runner with the host's decoding. Giving replays the whole runner would shorten the guests' pause by pausing everybody else. That was not tried.

## Not built

- **A stream that is only slow does not move.** If a group loses most of its workers but no whole part, new streams avoid it, and the running ones finish there.
- **A move without a pause.** While the old host still computes, the new one could replay first. That needs two starts of one stream at once.

## The rules in 0.14.0

Any worker with the model computes the same tokens, so a stream need not be computed by the [group](../docs/reference/scaling.md) that saves it. This needs no setting.

| Term | Means |
|---|---|
| Keeper | The coordinator that drives and saves a stream. It is always in the group that the stream's id names |
| Host | The coordinator whose hubs and workers compute it: the keeper itself, or one of another group |
| Guest | A stream, as seen by a host in another group |

The id, resuming, `Idempotency-Key`s, erasure and usage belong to the keeper's group, wherever the stream is computed. That group still needs a majority of its coordinators.
A guest's prompt and cache rows reach the host's machines, which may be on another site.

### When a stream moves

| Event | Then |
|---|---|
| Every holder of a part dies | The group's streams and new requests go to other groups with the model, at once |
| They freeze or are cut off | The same, within 0.5 s and a round trip |
| They get SIGTERM | New requests go at once, and streams four at a time for each keeper |
| They answer again | A stream that has made fewer than eight tokens since it left turns back, if its rows are still there. The others stay |
| A request waits for admission, or a request or stream for cache room | It moves to a group with room to spare, after 1 s plus the time that its rows would take to compute. The wait doubles with each move, for a request up to half of `queue_timeout_s`. A flex request does not move |
| The host dies, drains or lags | Its guests go on at another coordinator of its group, which finds their caches. One that lags is a host only while no other can be reached |
| It is silent for 200 ms, plus up to as much for its distance | The same |
| It takes no new streams, as with a low disk | Its guests go on, and move four at a time if another host has the model |
| The keeper fails | The next keeper chooses the same host. A silent keeper's guests are stopped after 3 s |
| No group computes the model | As for [a lost layer](../docs/guarantees.md): streams pause until they are `stalled`, and new requests get 503 after 3 s |

Within a group, a large model's stream waits about 1.2 s for a silent runner that could save it over 512 rows.

A move to another group costs a **replay**: the rows that the group lacks are computed again. A moved stream is let in however full its host is. A new request
waits in the host's [queue](../docs/internals/scheduling.md), among that group's own.

The usual host is in the first of these groups: the one that last computed the stream, the keeper's, those with room to spare, and those nearby. Equals share the streams by their
workers' `speed`. Another group is taken if it has enough of the stream's [cached rows](../docs/internals/caches.md).

### What an operator sees

| Where | What |
|---|---|
| `/health` | Stays 200 while the coordinator can save streams and any group computes them |
| `coverage`, `at_risk`, and the group's `state` in `/status` | Still speak of the group's own workers |
| `guest_streams`, `streams_away` | Other groups' streams and requests that this group has, and its own streams that others compute |
| `computes`, in each row of `groups` | Whether that group takes guests |

To rehearse the loss under load:

    moehub chaos --groups 2 --workers 8 --only lose-workers

### How it works

A keeper gives a host the orders that it would give its own hubs, and gets their tokens back. They travel between the two control lanes in a **session**, which numbers its messages and
has a sign of life every 40 ms. Nothing is sent again. A gap, a broken link or silence ends the session, and its streams start again from their saved tokens. The host is not used until it answers a new session.

Each start has a higher driver number, and a token counts only for the start that made it. If two keepers give a host one stream, the higher number wins, and the other keeper can no longer stop it.
A host refuses orders for any model but its own. Nothing about hosts is stored.

| Part | Code |
|---|---|
| The messages | `protocol/visits.h` |
| Which host, and when to move | `coordinator/hosting/hosts.h`, `coordinator/hosting/host_candidates.h` |
| The host's side | `coordinator/hosting/guests.h` |
| Whether the workers answer | `membership/coverage_watch.h` |

### Measured pauses

`bench/large_losses.py build/moehub` runs 60 users of the OpenAI SDK through a gateway, on three groups and three sites. These are the longest pauses of one or two runs each, replays included, on 16 cores of a crowded AMD Zen 5. Before the faults they were 0.15 to 0.32 s.

| Lost | Killed | Frozen | Cut off |
|---|---|---|---|
| All workers of a group | 0.22 s | 0.49 s | 0.59 s |
| A site | 0.30 s | 0.20 s | 0.29 s |

Replays share the hosts' workers with their own streams. With those saturated, 90 streams of 2,000 rows paused for up to 2.6 s if their workers were killed, and 3.9 s if they froze.
