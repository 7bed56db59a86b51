# A node could start before its host had set the clock

Rank 2, partly fixed.

Found by a review of the code, by a model. `After=time-sync.target` waits for nothing unless a wait service is enabled.

Nodes now start after `moehub-clock.service`, which runs systemd's own wait once for each boot. At first it gave up after two
minutes, so a power cut that also took the time server started nodes on wrong clocks. Now a host that has ever set its clock
waits without limit. That costs its service until the time server is back, or an operator runs `systemctl stop moehub-clock`.
A tester, a model, read that the next start of a node would begin that wait again. A stop now leaves a mark until the next boot; only the unit's text is tested.

A host that has never set its clock still starts after two minutes. It may have no time server, and then no wait would tell
it more than it knows.

No rule keeps both a right time and a service that returns by itself. A host with no time server sees the same as one whose server is
down, and clocks that a power cut left wrong by one amount agree as right ones do. A limit on the wait can start on those, and no limit can wait for ever.
`test_a_host_whose_time_server_stays_away_starts_its_nodes_by_itself` expects the second failure.

Test: `test_a_node_starts_after_a_unit_that_waits_for_the_clock` in `tests/cluster/operator_tools/test_units.py`. `test_a_node_does_not_start_on_a_clock_that_was_never_set`
is expected to fail. `test_a_host_that_has_ever_set_its_clock_waits_for_it_without_a_limit` runs the unit's command with a stand-in for the wait; no boot was tried.
