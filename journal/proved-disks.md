# Proved disks

**Decision.** Keep a coordinator's write counter outside its disk. A page in its host's memory clears the disk after a restart,
and the page, the peers and the workers' files can each accuse it.

## The problem

Only an absent peer could tell a restarted disk from [a snapshot that was put back](bugs/known-2-disk-put-back-unseen.md). So while a peer was away,
the group half trusted every restarted disk, and both halves were wrong:

- It read from the disk, which after a snapshot served erased streams and ran cancelled ones.
- It [refused to end, erase or count](bugs/known-14-restart-with-peer-away.md) older streams, which after a plain crash was needless. This was the worst outage that we had.

The workers remembered counters too, but only in memory, and a change of coordinators restarted them.

## Options

The first five rows are from rough patches to 0.13.1, with the page emulated.

| Rule | In the simulator |
|---|---|
| `distrust_restarts` by default | 23 of 1,000 seeds never resumed their streams |
| Wait for a worker's word | 3 of 1,000 stalled, since their groups had no worker left |
| Trust any majority of intact disks | 1 of 1,000 lacked delivered tokens after a snapshot |
| Trust it unless a worker objects | 2 of 6,500 lost a request or usage, to snapshots too fresh for any worker |
| Trust a majority of proved disks | 0 of 2,000 failed |
| **A proved member trusts itself, once it has merged from a majority of intact disks** | 1 of 5,000 with long faults failed: seed 4271403928, at a gateway after a key search, which was not traced |

The last two differ in who needs the proof. "Current" is a member's claim that it has forgotten nothing, and a frozen member keeps it
without asking anybody. A proved member is in the same position. So no new field in the heartbeat was needed.
The other rule would also let a wiped member of five become current while a cut-off peer still counts its old reports.

The merge is not needed for safety of votes. It stays because `caught_up` tells operators that a backup of this folder is whole.

## What the page holds

Two counters: that of the commit being written, and that of the last one that was reported. Each costs one store to memory, and no system call.

- **A match alone proves nothing.** After a reboot on a snapshot, the member commits and writes a fresh page, which its next restart would match.
  So the header has a bit, `proved`. Becoming current sets it, and any start that the page does not name clears it.
- **A page that names another commit accuses.** A snapshot that is put back without a reboot now always shows, however fresh it is.
- The first design took the counter "or one more" as a match. That fails at the leap below, so the page names the commit in flight.
- A page was at first blank only before the first write began. A crash during that write would have made a sound disk suspect.

| Place | Verdict |
|---|---|
| `/run/moehub`, kept by the unit | Needs root or systemd. A node that is also run by hand would have two pages, and a stale page is the one way to a false proof. On the test machine `/run` was on the disk |
| Any folder, with the kernel's boot id in the page | A file system that is rolled back while mounted would take the page with it |
| **`/dev/shm/moehub-UID`, or `MOEHUB_RUNTIME_DIR`** | The same for the unit, a shell and `moehub up`. The node checks that it is a tmpfs and its own |

The file's name has a hash of `data_dir`, so clusters on one host do not meet. Any failure leaves the node without a page, which costs only availability.

## Witnesses

A worker writes what it knows to one file, off its lane, at most five times a second. That happens only while a peer is away or a coordinator is alone.

The plan was to keep the takeover number there too. But those numbers have no order, so a worker could not tell a newer one from that of a coordinator that was left out.
The worker has a better fact: a coordinator was current under a list of members that lacks this one. It marks the missing ones until each says that it is current again.
That needs no note, and a start with the wrong cluster file marks nobody.

A proved member becomes current a second after its start, and the worker that knows better may be slower than that.
So a member whose standing rests on its page gives it up when it is accused, until it has heard every peer.

## Registration

A snapshot from a stop can take the page along. The folder then serves again, and the snapshot is put back. One worker that had missed that run [was enough to prove it](bugs/snapshot-that-a-page-proves-cuts-tokens.md).
To be safe, whoever is asked for a proof must include somebody who knows of every start that has served.

- The disk names its **witnesses**: the workers that its member has in reach while it is current. A proof needs all of them.
- A start does nothing until one of them has its counter, or so many peers have saved it that every majority has one.
- Failing that, it waits for 15 s. A witness vouches for only that long after the member was last current, and renews that every 2 s.
- Until a start has compared a node's memory, the disk keeps the counter from before. Otherwise a snapshot that starts a few times would count past what the witness remembers.

| Option | Result |
|---|---|
| No proofs, as in 0.13.1 | Not built again. Every restart beside an absent peer would stop cancels and erasures |
| A majority of the workers for both the start and the proof | Not built. With two workers, the loss of either would hold a start up |
| One witness for the start, all for the proof, and no lease | Built, as [a patch](proved-disks.no-lease.patch). A proof then outlasts any time down. But 2 of 2,000 seeds never served again: a group lost its workers and a peer just as a member restarted |
| **The same, with a lease** | Chosen |

No design is safe, never waits for good, and also proves a disk after a long stop. A witness that hears nothing cannot tell a member that is down from one that serves out of its reach.

The lease runs on the witness's clock, which no snapshot of the coordinator holds. The member repeats the time of the witness's last reminder, so a message that was held up renews nothing.

**Costs.** Beside an absent peer, these starts now count as reboots: one after more than about 12 s, one whose witness is lost at the same time, and the first after the upgrade.
A start joins its group a commit and a round trip later, or 15 s later if it reaches neither a witness nor its peers. Each witness gets one more message from each member every 2 s, and writes its file twice for each start.

## The leap

Seed 2009125 was a false suspicion. A wiped disk raised its counter to the 293 that its peers remembered, and caught up. After its next start, at 299, a worker
recalled the old disk's 301. Witnesses now remember for longer, so this would have become common.

A member that becomes current raises its counter by 2^20, and at least to the time in microseconds. The time covers a group whose disks were all emptied.
The sum covers a clock that is wrong.

## Dates

A 404 must be dated past any request that only the absent peer holds. A member that had done without a peer used its start plus `max_clock_skew_s`, so
[a keyed retry got 503](bugs/retry-after-a-404-gets-503-with-a-peer-declared-lost.md) for 30 s. Proofs would have made that usual.

The header now bounds the dates that the member has confirmed. A date at most 0.5 s ahead needs no commit, so ordinary requests wait for nothing.
One further ahead is confirmed at the next question, 40 ms later. A suspect disk, or one from 0.13.1, falls back on the old bound.

"Ahead" was at first measured from the group's time. With one of two clocks fast that is the fast one, and it steps back when the third replaces it.
An old unit test caught a stream that appeared after its 404. The measure is now the time that a majority's clocks have reached.

## What no design can do

After a reboot, a snapshot that no answering peer or worker remembers leaves every byte in reach as a power cut would. Streams must go on after a power cut,
so they go on here too, but nothing older is ended or erased. `distrust_restarts` refuses in both cases.

A page cannot see what its folder or its group did while the coordinator was down, and a snapshot of a machine's memory takes the page along.
The first design let such a page vouch alone, and [an old disk then ended streams and gave 404](bugs/stale-page-lets-an-old-disk-end-streams.md).
So a proof also needs [its witnesses](#registration), and `distrust_restarts` overrules it.
A machine that is resumed from a snapshot with its process running was never noticed. Nor is a snapshot that holds every witness's memory too.
