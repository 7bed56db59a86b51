# A worker deleted the operator's own files in `checkpoints/`

Rank 1, fixed.

Found by the operator tester, a model. A worker whose `data_dir` already had such a folder emptied it at its start.

It deleted every file that it could not use. It now deletes only those that are named as its checkpoints are. The same
find showed a coordinator "repairing" a foreign `records/`, which has a fix of its own in the store.

Test: `test_a_worker_leaves_other_files_among_its_checkpoints` in `tests/cluster/test_node_folders.py`.
