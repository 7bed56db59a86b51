# A restore counted logs by today's size of the group

Rank 1, fixed.

**Found by** a model that tested the fixes on real processes, before the release.

**Cause.** After three coordinators became one, one log was enough, though the two others had saved and logged a `DELETE` without it. After one became three, whole logs were refused.

**Fix.** Half of the backup's group must have whole logs, and half of today's. A coordinator that joined later counts from its first start.
A group that came and went between those two is in neither file, so the manual asks for a backup after each change.

**Since then.** [A restore now fences the past](../a-restore-fences-the-past.md), and no longer checks that logs are whole. `test_no_log_however_whole_brings_a_stream_back` replaces the test.
