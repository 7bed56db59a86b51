# `deploy` failed on a host that it had set up, unless it ran as root

Rank 3, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** On the second host, even `--files-only` ended with "Permission denied" for the model's `config.json`.

**Cause.** The model's folder and small files were written with the mask for secrets.

**Fix.** They are now readable by all. A folder that 0.14.0 made needs `chmod -R a+rX` once.

**Tests.** `test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure`.
