# A frozen coordinator carried out an old `drain` when it woke

Rank 2, fixed.

Found in a check by a model. The command had moved on to another coordinator, and the first copy later drained
a worker that had been restarted.

The command now goes once, to a coordinator that has just given its status, and a gateway
no longer sends it twice. A coordinator that was paused for over 3 s
refuses drains and undrains for a second, which covers those that waited in its sockets. Its order to the node lapses
after 3 s on that node's own clock. So a drain can be at most a few seconds late, unless the network itself holds the
request up.

Tests: `test_a_drain_that_waited_at_a_frozen_coordinator_is_not_carried_out` and
`test_a_drain_that_waited_at_a_frozen_worker_is_not_carried_out` in `tests/cluster/operator_tools/test_operators_commands.py`.
