# A restore took another group's tenure from collected logs

Rank 1, fixed.

**Found by** a model that tested the operator's tools.

**Seen.** The number 1 had been used twice, and group 0 was restored with the whole cluster's logs. The restore told the operator to empty the last good disk. Or it succeeded, and after a later
removal group 0 showed a stream that `moehub erase` had covered.

**Cause.** The logged row of a group's tenure named no group, and a restore merged every such row.

**Fix.** The line names its group. One of 0.14.0 counts only if its author is now in the group, and the logged census shows that the group has reached that generation.

**Test.** `test_a_restore_leaves_out_another_groups_tenure` and `ErasureLog.GivesAGroupOnlyItsOwnTenure`.
