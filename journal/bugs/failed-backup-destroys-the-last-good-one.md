# A backup that failed destroyed the last good backup

Rank 1, fixed.

Found in a check by a model. When the host died during `tar`, the backup shrank to 1,000 bytes and the
coordinator stayed stopped.

The manual's block redirected straight onto the backup's name, and did not stop at an error. It now writes to another
name, unpacks the result, reads every record with `moehub restore --check`, syncs, and only then renames. It keeps the
backup before, and starts the coordinator again whatever happens.

It costs room on the first host for one more backup and an unpacked one.

Test: `test_a_backup_that_fails_at_any_step_leaves_the_last_one` in `tests/cluster/saved_streams/test_backup.py`.
