# A worker's slow disk kept an erased stream's checkpoints for over five minutes

Rank 2, fixed.

A check by a model found it, with writes that took 300 ms each.

**Cause.** Deletions wait in one queue with writes, and that queue was bounded only in bytes. 64 MiB of small files took many minutes.

**Fix.** A write that has waited 15 s is skipped.

**Cost.** On such a disk most checkpoints are missing, and streams that need them are replayed.

**Test.** `ErasedCheckpoints.ASlowDiskSkipsItsBacklogAndSoDeletesInTime`.
