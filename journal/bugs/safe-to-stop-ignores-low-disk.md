# "Safe to stop" and `moehub drain` ignored a coordinator that was low on disk

Rank 2, fixed.

Found in a check by a model. With one of three low, stopping another left no majority with room, and every new
request got 503.

Coordinators did not report it. They now report a low disk, full memory or a wrong clock, the status names it, and such
a coordinator does not stand in for another. If the group takes no new streams anyway, the old rule holds, or nobody
could roll a lower reserve.

Test: `ACoordinatorThatTakesNoNewStreamsDoesNotStandInForAnother` in `tests/unit/membership/liveness_test.cc`, and
`test_a_coordinator_is_needed_while_another_is_low_on_disk` in `tests/cluster/operator_tools/test_operators_commands.py`.
