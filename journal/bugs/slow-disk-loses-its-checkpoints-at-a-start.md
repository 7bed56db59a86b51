# A worker with a slow disk computed its saved rows again

Rank 3, fixed.

**Found by** a model that traced tests which fail now and then. It delayed the first read of a labels file: `test_restarted_workers_use_them_only_if_they_are_whole` failed at 800 and 1,500 ms.

**Cause.** A restarted worker waited only 200 ms for its labels before it told hubs what it had.

**Fix.** It waits until the disk counts as hung, which is 2 s. A worker whose disk does hang is silent for that long after its start.

**Test.** `ErasedCheckpoints.ARestartedRunnerAnswersOnlyOnceASlowDiskHasToldItsLabels`.
