# Streams leave a whole cache on a slow worker, and replay

Rank 2, open.

**Found by** a tester, a model. Each worker's links were 30 ms slower for 8 rounds. Up to 101 of 120 streams paused for over 6 rounds.

**Cause.** A loss of up to 256 rows is not counted as far, so the hub waits only 10 ms for the primary. [Its mirrors are not whole](mirrors-stay-empty-for-hundreds-of-rounds.md), and the best cache is then released.

**Not tried.** Price lost rows by the measured step time, and wait for a share of that.

**Test.** `SlowRounds.NoStreamLeavesAWholeCacheOnAWorkerThatIsOnlySlow` is expected to fail.
