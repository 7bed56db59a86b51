# A restore took an earlier cluster's log lines, and locked every key out

Rank 2, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A trial cluster had run on the same hosts, so the journals had its lines. After a restore, `admin` and every name that both had used got 401.

**Cause.** The lines named no cluster, and the earliest claim of a name wins. An `erased stream=all` line would have been applied too.

**Fix.** Each line for a restore ends with [its cluster's mark](restore-takes-another-clusters-backup.md), and those of other marks are left out. A line at each start lists the earlier marks, so a change of the secret loses none.
The restore of 0.12.0 would skip such lines. So an upgraded folder begins to mark only when its group has gone on to store format 6.

**Cost.** Those lines are 60 bytes longer.

**What remains.** Lines of 0.12.0 or earlier have no mark, and are taken as before.

**Tests.** `ErasureLog.CountsOnlyLinesOfThisSecretAndOfThoseBeforeIt` and `test_another_clusters_backup_is_refused_and_its_log_lines_are_left_out`.
