# Raising the workers' `memory` in the cluster file stopped all service

Rank 2, fixed.

Found in a check by a model.

**Seen.** Each worker loaded parts past the memory that it was running with, and had none left for caches. Requests ended as `stalled`.

**Cause.** The coordinators placed parts by the edited value at once, while a worker keeps the value that it started with.

**Fix.** A worker reports its memory in force, and the proposer uses that. Lowering `memory` now waits for a restart too, as the status always said.

**Test.** `MoreMemoryInTheFileCountsOnlyOnceTheWorkerHasRestarted`, in `tests/unit/membership/recovery_test.cc`.
