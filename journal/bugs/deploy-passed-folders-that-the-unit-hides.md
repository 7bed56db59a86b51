# `deploy` passed a model in `/var/tmp`, which no node could see

Rank 3, fixed.

**Found by** a tester, a model, that ran it under systemd.

**How it showed.** Preflight passed, and the nodes then waited for a model for ever.

**Cause.** The service has its own `/tmp` and `/var/tmp`, and preflight runs outside it.

**Fix.** The preflight step refuses a model or data folder there, after following the host's links.

**Tests.** `test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure`.
