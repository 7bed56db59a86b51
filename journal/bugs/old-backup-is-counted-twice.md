# Counts that 0.9.0 had restored were added again

Rank 3, fixed.

Found in a check by a model. Under 0.9.0 a coordinator lost its disk, was backed up, and then had an earlier backup restored. After the upgrade the
later backup was restored too, and 15 requests became 17.

**Cause.** 0.9.0's restore adds the two usage files up under the earlier start, so the later one looked like another file.

**Fix.** A restore follows 0.9.0's rule: it leaves out a backup's file if that coordinator's present one began earlier.

**Test.** `OldUsageFiles.ARestoreLeavesOutAFileThatAnOldRestoreHasAddedToThePresentOne`.
