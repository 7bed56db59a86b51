# Turning on TLS could not be rolled as the manual said

Rank 3, fixed.

Found in a check by a model. Once the file named a certificate, the commands spoke TLS to coordinators that
did not yet.

The loop now takes its nodes from the file, and the manual says to leave `drain` out for this change: a restart drains
too, and `wait` asks a coordinator that has restarted. Falling back to HTTP would have sent the admin's key in the
clear, so that check's script, which calls `status` and `drain` first, still fails. `--dir` now trusts the cluster's
`tls_ca`.

Test: `test_the_rolling_loop_turns_tls_on` in `tests/cluster/operator_tools/test_operators_commands.py`.
