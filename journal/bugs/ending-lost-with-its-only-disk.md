# An ending that only a lost disk knew leaves usage a few tokens high

Rank 1, a limit.

**Found by** the simulator: seed 1557948931 with long faults, at df5e3a02, one of 30,000.

**Showed** A stream ended by its deadline at 15 tokens, and was charged 16.

**Cause.** c0 was down. c1 and c2 accepted the ending, while c1's copy had one more token that was never saved. c2 learned the result and told two readers.
Its disk was rolled back 35 us later, before c1 had heard. The owner's streams were erased before another ballot found the ending again. So the stream went with no known ending, and
[cost its longest copy](../longest-copy.md). The first guess, that the coordinator which knew was only away, was wrong: its row would have counted when it returned.

Seed 948273424, with large experts at c36e90c8, looked like that other case: the only coordinator that knew a cancel's ending crashed 29 ms after telling it, and stayed down.

| Option | Price |
|---|---|
| Charge c1's accepted value | It need not have been chosen. With five members a later ballot can have lifted the seal where no row shows it, and delivered tokens go uncharged |
| Finish the vote before each erasure | An erasure would wait for members that may end the stream, which can be absent for long |
| Tell an ending only once a majority has learned it | A third round trip and commit for each cancel, and a mark on every ended record. It was not built: the same tokens are charged whenever the erasure comes a moment sooner |

**The limit.** The error is at most 64 tokens that were computed for that client, and [the guarantees](../../docs/guarantees.md#retries-usage-and-a-keys-limits) state it.

**Tests.** The simulator demanded the exact length of every stream whose ending a reader was told. It still does, unless all of these hold:

- Its erasure was ordered, or it may have expired.
- Every coordinator that knew its voted ending has stopped since. Whoever has learned it by then counts as knowing it.
- The ending was not seen on a majority of disks that have come to no harm since.

It then demands no more than the tokens that were computed, and at most 64 above the length. A first form of this rule lacked the last condition, and so excused a stream after any restart of all coordinators.
