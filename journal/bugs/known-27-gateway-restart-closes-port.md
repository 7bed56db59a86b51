# Restarting a lone gateway closed its port until its old answers had finished

Rank 2, fixed.

Known from the manual, and shown in a check by a model. systemd starts the new process only when the old one
has ended, which could take an hour.

With `--hand-over`, which the unit now uses, a small parent stands in for the gateway. A restart sends SIGUSR2, the
parent ends as soon as the port is free, and its child finishes the answers. Stopping still sends SIGTERM and waits.
Keeping the port open during the drain was rejected: under steady load the drain would never end.

That check's script sends SIGTERM and waits, as the old unit did, so it still shows the pause. The test takes the
options and the signal from the unit file, but systemd itself was not run.

Tests: `tests/cluster/operator_tools/test_units.py`.
