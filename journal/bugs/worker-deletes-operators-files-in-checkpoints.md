# A node deleted the operator's own files in `checkpoints/` and `records/`

Rank 1, fixed.

Found in a check by a model. A node whose `data_dir` already had such a folder emptied it within seconds of
its start.

A worker deleted every file that it could not use. A coordinator took any `*.log` for the remains of a damaged store,
and its salvage removed everything else in the folder. Each now looks at, and deletes, only files that are named as its
own are.

Tests: `test_a_worker_leaves_other_files_among_its_checkpoints` and
`test_a_coordinator_leaves_other_files_among_its_records` in `tests/cluster/saved_streams/test_node_folders.py`.
