# A restore took another cluster's backup

Rank 1, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Every cluster's backup is called `c0.tar.gz`. The wrong one erased a user's streams, showed another user a stranger's, and added its usage.

**Cause.** Nothing in a folder named its cluster, and an owner is a hash of a key's name.

**Fix.** A coordinator notes a short hash of the secret in `cluster-marks`, after those of its earlier secrets. A restore takes a backup only if its last mark is the present secret's, is in the coordinator's own note, or is given as `--former-mark`.
A random id in the store would be lost with the disks, and one beside the cluster file would be missing in every existing cluster.

**Cost.** A restore reads the secret. After a change of the secret and the loss of the folder, an older backup needs that option.

**Second fix.** A backup of 0.12.0 or earlier has no mark, and was still taken silently. It now needs `--accept-unmarked-backup`, which costs scripts that option. `--check` only says so, since a backup in mid-upgrade must pass it.

**Third fix.** Log lines of those releases were taken as they were. Nothing in one names a cluster, so a restore now leaves them out, and says how many.

**Tests.** `test_a_backup_that_names_no_cluster_is_taken_only_on_the_operators_word`, `test_another_clusters_backup_is_refused_and_its_log_lines_are_left_out`, `test_backups_and_logs_outlast_changes_of_the_secret` and `test_another_clusters_log_lines_of_0_12_erase_nothing`.
