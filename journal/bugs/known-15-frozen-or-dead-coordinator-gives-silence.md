# A client gets silence when the process that holds its connection freezes

Rank 2, partly fixed.

A check by a model froze a coordinator, and its client got no byte for 45 s. A killed one breaks the
connection with no error event. The stream is saved, and resumes elsewhere.

No change in that process can mend this, since it is the one that would write the error. A gateway covers its
coordinators, but nothing covers the gateway, so a client needs a time limit of its own on reads.

**Fix.** The systemd units have a watchdog of 30 s, which kills the process and so breaks its connections. A thread feeds it from the start, since opening a store can take any time.
While the node serves, it does so only if every lane has run a task since. A gateway stops feeding when it hands its port over, or it would vouch for its successor.
The message is one datagram, which does not justify linking libsystemd.

The built-in page had no time limit and never resumed, and now does both. The example client, `make chat`, `moehub batch` and `moehub bench` did already.

**What remains.** Those 30 s, a machine that is frozen whole, and the old process of a restarted gateway. No test runs the units under systemd itself.

**Cost.** A node that is stopped for 30 s, as in a debugger, is restarted.

**Tests.** `tests/cluster/operator_tools/test_watchdog.py`, `Watchdog.IsNotFedWhileOneLaneIsStuck`, `test_the_page_gives_up_on_a_frozen_node_and_resumes_its_answer` and
`test_a_batch_leaves_a_frozen_coordinator`. Expected to fail: `test_a_frozen_coordinators_client_hears_something`.
