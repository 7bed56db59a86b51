# `deploy` left nodes drained when a step failed

Rank 2, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** A plan drained two nodes, and the second was refused. The first stayed out of service, and each later deploy waited for it.

**Cause.** Nothing undid a drain.

**Fix.** If a drain or the restart after it fails, the step puts back each node that it took out of service. A drain that outlasts `--wait` therefore begins anew at the next try.

**Tests.** `test_a_queued_restart_ends_the_deploy_and_its_drain_and_a_skip_hides_no_failure`.
