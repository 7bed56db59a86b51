# Replication without a leader

## The problem

Every token must be on a majority of coordinators before a client sees it, at up to 100,000 tokens a second, and a
coordinator's death may pause its streams for 250 ms at most. Disks may come back empty or old.

The earlier design study tried Raft and set it aside. Its figures: about 190 ms to replace a leader with every stream
waiting, and about 1,050 of 2,150 acknowledged entries lost with one older disk beside one lagging member. It proposed
records that merge by length, with Paxos only for endings, and had model-checked that with every peer present. Raft was
not built again. The work here was to find where the proposal breaks. `docs/records.md` has the result.

## One message for saves, promises and acceptances

The obvious form has request and reply pairs: save, prepare, accept, read. Each needs its own retries, its own wait for
the disk, and its own rule for answers of a member that has since restarted. Instead each member broadcasts what is on
its disk after each commit, and everything else is a pure function of the latest reports (`streams/replication/quorum.cc`).

The cost is six report messages for each round of commits, where replying only to the driver would take two. All
traffic comes to about 90 bytes a token from each member. In return a follower delivers as early as the driver, and
every member learns an ending without another round. The request and reply form was not built.

## What had to change in the proposal

These were found by reasoning, before the code was written.

| Gap | Change |
|---|---|
| A vote is interrupted, two members die and one returns. The record is sealed, the returned member may not vote, and the stream is stuck although a majority of disks is intact | "Carry on" is a ballot value. Saves count only among reports at one ballot. Simply letting an intact disk vote was rejected: after an unnoticed rollback it could cut delivered tokens |
| "New stream" cannot be told by the clock | A record carries each member's boot id at its creation |
| A wiped member that restarts looks intact | The suspicion is stored, with the boots since it began |
| An absent peer is greeted after the others were merged from | Merge from all again |
| With a short retention, a lagging or rolled-back member brings an expired stream back as unfinished | Tombstones while any member may lack the ending, and a check at start. Keeping every tombstone until the deadline was rejected, since memory would grow for an hour whatever the retention |
| Reports that give only a length let two drivers with different tokens each count the other | Reports carry a running hash |

## Lost disks and hidden endings

The first version let two double faults lose an acknowledged cancel. Reading the rules again found a third, which could
cut delivered tokens. Each now has a script in `catch_up_test.cc` that fails on the first version.

| Fault, with the witness away | What changed |
|---|---|
| A wipe that no peer within reach remembers, then a repeated key | It needed a peer that had caught up before the wiped member's first commit, or had never caught up. A member now remembers every peer once it is current, and a disk that has never caught up counts as lost |
| An unnoticed rollback, a repeated key, then a cancel | The record looked new, so it could be cut below tokens that the witness had delivered. A keyed record now counts as older on a member that is not current. The price is that it cannot be cancelled meanwhile |
| An unnoticed rollback | Cannot be closed: the two members within reach hold the same bytes as if the witness had died just before the cancel, and then they must go on. The cancel used to be dropped for good when the witness returned; it is now voted on again |

Three ways to close the last were set aside without being built. Acknowledging a cancel only from all members makes one
dead coordinator stop all cancels. Waiting for every peer after any restart gives up resuming unaided. Having workers
remember write counters fails in a power cut, which is when disks get restored.

Refusing keyed requests on every empty disk was set aside too, since a new group would refuse them until its last member
started, but [proved necessary](bugs/keyed-retry-at-two-empty-coordinators-undoes-cancel.md).

## What the simulation found

The first simulation passed 18,000 seeds at once, which proved little: of twelve bugs planted one at a time, five
survived 1,500 seeds. The second gives each seed its own mix of faults, loses messages by kind, strikes just after an
ending is shown, and reads the disks.

| Planted bug | First, of 1,500 seeds | Second, of 1,000 seeds | A scripted test fails |
|---|---|---|---|
| Count one report as a majority | 86 | 532 | yes |
| Report before the commit | 111 | 493 | yes |
| Never fold the log | 66 | 550 | no |
| A member that is not current denies a stream | 22 | 28 | yes |
| Ignore the seal | 22 | 10 | yes |
| Drop an earlier accepted value | 0 | 14 | no |
| Trust the disk at start | 2 | 4 | yes |
| Propose without the longest run | 2 | 3 | yes |
| Keep the reports of an earlier boot | 0 | 0 | yes |
| Greet and merge in one round | 0 | 0 | yes |
| A suspect disk saves older streams | 0 | 0 | yes |
| An intact disk cuts older streams short | 0 | 0 | yes |

The last four need several rare events in order, and only the scripts catch them.

The second simulation found three real faults:

- Opening a finished record read it again at each 40 ms retry. On a slow disk the reads piled up faster than they
  finished, and commits starved behind them (19 of 1,000 seeds).
- An accepted ending was counted only from members whose whole run matched. After a divergence none did, and the vote
  never ended.
- A diverged stream was ended at the proposer's saved count, on the guess that a broken machine deserves no better. That
  cut tokens which an absent member had delivered (8 of 6,000 seeds). It now ends as a cancel does, among members that
  hold the same tokens, and waits for an absent member when only that can tell which version was delivered.

Runs of 30,000 to 50,000 seeds then found rarer faults, all after a divergence: a report that paired a replaced run with
the saved count of its replacement; a member in the minority that kept winning the ballot; and runs that still grew, so
that two members with one version looked different. One seed in the last 50,000 had a broken member and a wiped disk
together, and changed a delivered token. No rule can recover it, so that pair is now outside the simulation's faults.

Skewed clocks, reordering and pauses found nothing. Expiry and declaring a member lost have scripts but are not in this
simulation.
