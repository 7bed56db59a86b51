# `moehub drain` hung for an hour on a worker that could not load a part

Rank 2, fixed.

Found in a check by a model. The command waited for the state `drained`, but a node has one state, and
`failed` came first.

The status now has `draining` and `drained` for each node beside its state, and the command reads those. It also ends
when someone undrains the node. A coordinator's failed disk is no longer hidden by `drained`.

Tests, in `tests/cluster/operator_tools/test_operators_commands.py`: `test_a_worker_that_cannot_load_is_drained` and
`test_a_drain_ends_when_it_is_called_off`.
