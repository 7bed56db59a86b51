# A crash just after a late restore noted the backup's length

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. The restored member was killed 8 ms after it became current, and about 300 of 750 delivered tokens were charged.

**Cause.** [An earlier fix](restored-copy-outvotes-delivered-tokens.md) rested on memory. The disk was stored as intact before the expired copy was dropped, so the next boot trusted that copy.

**Fix.** The commit that makes the disk intact [also stores that it recovered](emptied-peers-say-they-held-nothing.md).

**Test.** `UsageAfterARestoreAndACrash.TheBackupsLengthIsNotNoted`.
