# The restore failed on new disks

Rank 2, fixed.

Found in a check by a model. It stopped every coordinator, and then `find` failed on a folder that did not
exist yet.

`moehub restore` now makes the folder, and works through a link or a mount point. The backup is unpacked and checked
before anything is stopped.

Tests, in `tests/cluster/saved_streams/test_backup.py`: `test_one_backup_restores_a_whole_group` and
`test_a_restore_refuses_a_wrong_archive_before_it_stops_anything`.
