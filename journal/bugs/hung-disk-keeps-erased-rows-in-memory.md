# Checkpoints that waited for a worker's hung disk kept an erased stream's rows in memory

Rank 2, fixed.

A review by a model read it in the code, and a unit test then showed it.

**Cause.** A queued write owns a copy of its rows, and a restore owns those that it has read. Only the disk's thread could
finish either job, and so free them.

**Fix.** The lane takes the rows out of any write that is 15 s old, and overwrites them if the disk is in the middle of that
write. A restore that is given up is emptied at once. Cancelling the writes by stream was the first plan, but a time limit also
covers a release that is lost, and [a slow disk](slow-worker-disk-keeps-erased-checkpoints.md).

**Cost.** Such a file counts as damaged, so a stream that needs it is replayed. Files on a disk stay for as long as it hangs.

**Tests.** `ErasedCheckpoints.*`.
