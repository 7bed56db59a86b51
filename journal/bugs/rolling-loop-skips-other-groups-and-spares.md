# The rolling loop left out spares and all groups but one

Rank 3, fixed.

Found in a check by a model. The loop read one group's nodes from the status, which then said that nothing was
pending.

It now takes names and hosts from the cluster file, through `moehub nodes`, so a rack's name as `machine` does not
mislead it either. `drain` and `wait` accept a spare that no group uses. The status lists every group's pending changes.
Free spares report to nobody, so the status cannot check them, and says so.

Test: `test_the_rolling_loop_restarts_every_group_and_spare` in `tests/cluster/operator_tools/test_operators_commands.py`.
