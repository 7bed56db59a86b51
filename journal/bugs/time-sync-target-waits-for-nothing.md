# A node could start before its host had set the clock

Rank 2. The rest is a limit.

Found by a review of the code, by a model. `After=time-sync.target` waits for nothing unless a wait service is enabled.

Nodes now start after `moehub-clock.service`, which runs systemd's own wait once for each boot. At first it gave up after two
minutes, so a power cut that also took the time server started nodes on wrong clocks. Now a host that has ever set its clock
waits without limit. That costs its service until the time server is back, or an operator runs `systemctl stop moehub-clock`.
A tester, a model, read that the next start of a node would begin that wait again. A stop now leaves a mark until the next boot; only the unit's text is tested.

A host that has never set its clock still starts after two minutes, and logs a warning. It may have no time server, and then no wait would tell
it more than it knows.

No rule keeps both a right time and a service that returns by itself. A host with no time server sees the same as one whose server is
down, and clocks that a power cut left wrong by one amount agree as right ones do. A limit on the wait can start on those, and no limit can wait for ever.
So a host waits if it is known to have a time server, and otherwise serves.

Tests, in `tests/cluster/operator_tools/test_units.py`: `test_a_node_starts_after_a_unit_that_waits_for_the_clock`, `test_a_host_that_has_ever_set_its_clock_waits_for_it_without_a_limit` and
`test_a_host_that_has_never_set_its_clock_starts_its_nodes_with_a_warning`. The last two run the unit's command with a stand-in for the wait; no boot was tried.
