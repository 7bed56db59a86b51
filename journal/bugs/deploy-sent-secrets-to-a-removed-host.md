# `deploy` sent the new secrets to a host that had been taken out

Rank 3, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** A host with a worker and a gateway left both lists, and the secret and certificate were changed to shut it out. It got the new ones, and its gateway went on serving.

**Cause.** Every gateway that ran was kept up to date, also on former hosts.

**Fix.** A gateway on a host that no list has is stopped, and its secrets are removed. One that is unlisted on a node's host is still kept, with a warning.

**Tests.** `DeploySteps.AfterAnyHistoryItReachesItsGoalAndHasTouchedOnlyItsOwnHosts`.
