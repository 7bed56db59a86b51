# A coordinator with a slow clock let a spoiled stream go on unchecked

Rank 1, fixed.

**Found by** the simulator: `--bad-core --replay 3899169502` at 5f7e56bd. No release had it.

**Showed** After a conviction, one coordinator found a stream's wrong token. Another took the stream over before the vote had ended it, and computed on.

**Cause.** A hub checks the streams that were made before its coordinator heard of the conviction. That time came from the machine's own clock, which was 10,000 s slow.

**First fix.** It was the latest of that clock, the group's time and the convicted node's clock. A time that is too late only has more streams checked.

**Two rules were wrong** in the same run, and each now allows what the manual states:

| Seed | The rule demanded | The manual says |
|---|---|---|
| `--bad-core` 3899169424 | A token within 30 s, though checking 127 tokens on links of 15 ms takes longer | A checked stream pauses for about as long as it had run. After a conviction the limit grows by the run's time so far. |
| `--changing-groups` 3899169356 | That a table has a group in the very instant in which its nodes start | A census stands for a second, and so a group is exempt for its first, while none of its disks has a stream. A reviewer, a model, added that last condition, which the rule had only assumed |

## Review

A model that had written neither change reviewed both, and replaced them.

| What | Was wrong because | Now |
|---|---|---|
| The latest of three clocks | All three can be slow while the group's time is unknown. One worker's clock that is a year fast would have had every failover checked for a year | Only the group's agreed time dates a conviction. Until there is one, every stream is doubted |
| Each coordinator's own time | One that hears late makes tokens from old blocks until then, and its peers did not doubt those streams | Coordinators keep the latest of their times. When that rises, hubs check the streams that they had taken on trust |
| A limit that grew by the whole run's time | It excused any stall after a conviction, and hid [a check that never ended](check-begins-again-at-each-failover.md) | It is 30 s again. A step of a check counts as progress if it gets further than before, or is in one of the stream's first six computations |

`ConvictionBookTest` and `CheckedStreamTest.ALaterOneIsCheckedOnceSomeCoordinatorProvesToHaveHeardLate` hold the first two.

These excuses of `--bad-core` seeds were narrowed too:

| They excused | Now |
|---|---|
| Every stream's check, in a cluster with several groups | Nothing. A spare or another group's worker may be the bad one |
| Checks that began before the bad node had stopped | Only those beside an unfound core that has spoiled something in that era |
| A node that confessed and never stopped | Nothing |
| Not finding a node after any dispute | Only while one of its parts has at most two holders, and it is disputed again after the faults |
| Blaming the bad node before it had spoiled anything, and wrong answers to the end if it never did | Nothing |
| Needing an operator, in every seed | Only once a wrong token has been made |

Streams that begin before the last conviction is known are still excused from matching the reference. A seed in which the bad node has no work or no witness in ten bursts demands no conviction.
