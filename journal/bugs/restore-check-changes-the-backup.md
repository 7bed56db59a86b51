# `restore --check` upgraded the folder that it checked

Rank 2, fixed.

Suspected in a check by a model. Opening a store writes to it and upgrades an older format, so a checked folder of
0.7.0 no longer opened with 0.7.0. The restore did the same to its `--from`. The manual's blocks unpack an archive first,
so only a folder that was itself the backup was at risk.

Both now open a copy inside the backup's folder, and remove it. It costs the room for that copy. Links to the tables would
have saved that, but not every file system has them.

Test: `test_checking_or_restoring_a_backup_leaves_it_as_it_was` in `tests/cluster/operator_tools/test_operators_tools.py`.
