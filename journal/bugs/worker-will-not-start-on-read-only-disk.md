# A worker did not start on a read-only or full disk

Rank 2, fixed.

Found in a check by a model. Failing to make or protect `data_dir` was fatal for both roles, although a worker
needs no disk.

A worker now warns and keeps no checkpoints until its next start. Those of an earlier start stay on that disk.

Test: `test_a_worker_serves_without_a_folder` in `tests/cluster/saved_streams/test_node_folders.py`.
