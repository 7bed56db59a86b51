# With wide layers and several threads, an erased prompt stayed in a worker's memory

Rank 2, fixed.

Found in a check by a model. It was a gap in [the wiping of workers](erased-prompt-stays-in-worker-memory.md).

**Cause.** A large batch uses one scratch that all threads share, and only each thread's own was emptied.

**Fix.** Each thread that has led such a batch also empties the shared one, unless another has it just then. The next large batch allocates it again, about every 10 s.

**Test.** `TeamScratch.IsKeptForTheNextLeaderUntilAWipe`.
