# A `DELETE` of a stream whose readers waited for room aborted the coordinator

Rank 1, fixed.

**Found in** a check by a model, with 500 readers behind a slow gateway. No release had it.

**Cause.** [Another fix](returning-coordinator-denies-reused-keys-stream.md) has a late reader of an erased stream look again. One that waited for room on its link stayed in
that queue, and was served from a stream that was no longer open.

**Fix.** A reader that leaves its stream is owed nothing.

**Cost.** None.

**Test.** `CoordinatorBounds.AnErasureAnswersReadersThatWaitForRoom`.
