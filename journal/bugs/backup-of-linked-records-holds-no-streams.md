# With a linked folder, the backup held no streams, or the restore restored nothing

Rank 1, fixed.

Found in a check by a model. `tar` stored only the link, and `find` did not follow one.

The backup now follows links and is checked before it counts, and the restore writes through them. That check's script
has its own copy of the old commands, so it still fails.

Test: `test_linked_folders_are_backed_up_and_restored` in `tests/cluster/saved_streams/test_backup.py`.
