# A worker that is cut off keeps erased streams' rows in memory

Rank 3, open.

**Found by** a tester, a model. 350 s after an erasure, it found the prompts' rows in the memory of a worker in step that had been cut off under load. They went once the cut healed.

**Cause.** A pass that waits for remote experts is never given up, and a cache that is lent to it keeps its pages.

**Not tried.** Give up a pass whose caches are all retired: close its calls, and refuse its steps.

**Test.** `SlowRounds.AWorkerThatIsCutOffGivesItsPassUp` is expected to fail.
