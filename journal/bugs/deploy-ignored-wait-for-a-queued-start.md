# `deploy` hung on a host that waited for its clock, whatever `--wait` said

Rank 2, fixed.

**Found by** a tester, a model, that ran it under systemd.

**How it showed.** With no time server, a start stayed queued behind `moehub-clock.service`. `deploy` printed nothing and never ended.

**Cause.** `systemctl` returns only when its job is done, and the limit covered only drains and the wait after a start.

**Fix.** Starts and stops are bounded by `--wait`. After 10 s `deploy` names the host and its queued jobs, and again when it gives up.

**Tests.** `test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure`, with the stand-in for systemd.
