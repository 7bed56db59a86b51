# A removed group's logs passed for the restored group's

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** The check for whole logs counted every writer that the cluster file no longer lists, so that renamed coordinators would count.

**Fix.** Only the group's listed coordinators count. After most of them were renamed, a restore from an earlier backup takes `--accept-undone-erasures`, and still uses their lines.

**Since then.** [A restore now fences the past](../a-restore-fences-the-past.md), and no longer checks that logs are whole. `test_no_log_however_whole_brings_a_stream_back` replaces the test.
