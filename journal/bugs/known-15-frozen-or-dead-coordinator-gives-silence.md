# A client gets silence when the process that holds its connection freezes

Rank 2, open.

A check by a model froze a coordinator, and its client got no byte for 45 s. A killed one breaks the
connection with no error event. The stream is saved, and resumes elsewhere.

No change in that process can mend this, since it is the one that would write the error. A gateway covers its
coordinators, but nothing covers the gateway, so a client needs a time limit of its own on reads.

`WatchdogSec` in the systemd units would turn a frozen process into a broken connection. That has not been built. The process must feed it even
while it loads weights or hands its port over, or systemd would kill healthy nodes, and no test runs the units under systemd.

Test, expected to fail: `test_a_frozen_coordinators_client_hears_something` in `tests/cluster/openai_api/test_stated_limits.py`.
