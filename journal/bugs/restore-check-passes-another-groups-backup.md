# `moehub restore` took another group's backup as this coordinator's

Rank 3, fixed.

Found in a check by a model. Since coordinators can be renamed, a store with other members is no
longer refused. The check now looks at the group in each stream's id.

Test: `test_another_groups_backup_is_refused` in `tests/cluster/saved_streams/test_backup.py`.
