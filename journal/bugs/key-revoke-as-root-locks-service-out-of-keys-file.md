# Revoking a key as root made the keys file unreadable, so the key went on working

Rank 1, fixed.

Found in a check by a model. A `root:moehub` 0640 file became `root:root` 0600.

The file was always written with mode 0600, and its group was put back only along with another owner. `rewrite_file` now
gives the new file the old one's owner, group, mode and access list before the rename, or fails and changes nothing. The
cluster file and certificates use it too.

Test: `test_an_edited_file_keeps_its_group_and_mode` in `tests/cluster/operator_tools/test_operators_files.py`.
