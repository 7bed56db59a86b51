# `deploy --skip` said "Done" while no coordinator served

Rank 3, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** With a worker's host skipped, an edit kept two coordinators from starting. `deploy` exited with 0.

**Cause.** A coordinator is not up while a peer is away, so with any host skipped it waited for no coordinator and no gateway.

**Fix.** It waits for every node and gateway that it reaches. Where a peer's host is skipped, a coordinator must pass `/health` instead of having caught up.

**Tests.** `DeployedCluster.WithASkippedHostItStillWaitsForAllTheOthers` and `test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure`.
