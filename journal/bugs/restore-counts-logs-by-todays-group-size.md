# A restore counted logs by today's size of the group

Rank 1, fixed.

**Found by** a model that tested the fixes on real processes, before the release.

**Cause.** After three coordinators became one, one log was enough, though the two others had saved and logged a `DELETE` without it. After one became three, whole logs were refused.

**Fix.** Half of the backup's group must have whole logs, and half of today's. A coordinator that joined later counts from its first start.
A group that came and went between those two is in neither file, so the manual asks for a backup after each change.

**Test.** `test_a_group_that_has_shrunk_needs_the_logs_of_the_backups_group`.
