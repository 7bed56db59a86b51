# A repair deleted everything else on the disk that `records` linked to

Rank 3, fixed.

Found in a check by a model. Salvaging a store in place removed every entry of its folder, the
operator's backups too. It now removes only files that are named as a store's are.

Test: `test_a_coordinator_leaves_other_files_among_its_records` in `tests/cluster/saved_streams/test_node_folders.py`.
