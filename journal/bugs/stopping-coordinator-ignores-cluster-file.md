# A coordinator that drained after SIGTERM no longer read the cluster file

Rank 3, fixed.

Found in a check by a model. Its open answers stalled when the workers were replaced meanwhile. Nodes and
gateways now follow the file until they end.

Test: `test_a_stopping_coordinator_learns_of_a_new_worker` in `tests/cluster/operator_tools/test_operators_commands.py`.
