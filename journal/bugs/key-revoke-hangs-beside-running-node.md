# `moehub key` hung if the keys file was in a running node's `data_dir`

Rank 2, fixed.

Found in a check by a model. The command and the node both locked that folder. The command now locks the file
itself.

Test: `test_keys_can_be_edited_in_a_running_nodes_folder` in `tests/cluster/saved_streams/test_node_folders.py`.
