# A node could start before its host had set the clock

Rank 2, partly fixed.

Found by a review of the code, by a model. `After=time-sync.target` waits for nothing unless a wait service is enabled.

Nodes now start after `moehub-clock.service`, which runs systemd's own wait once for each boot. It gives up after two
minutes, because a host with no time server would otherwise never serve. So a host that cannot set its clock by then
still starts with a wrong one, and one that is never marked as synchronised starts two minutes late.

Test: `test_a_node_starts_after_a_unit_that_waits_for_the_clock` in `tests/cluster/operator_tools/test_units.py`. `test_a_node_does_not_start_on_a_clock_that_was_never_set`
is expected to fail. Both read the unit files; no boot was tried.
