# `deploy` left spares useless after the coordinators were renamed

Rank 2, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** After `deploy --all-at-once` the spare still dialled the old names. It was called up, but never stood in.

**Cause.** A running node keeps the coordinators that it started with, and the planner compared those only for nodes of a group.

**Fix.** A spare restarts when any group that it knew has other coordinators.

**Tests.** `DeploySteps.AfterAnyHistoryItReachesItsGoalAndHasTouchedOnlyItsOwnHosts`.
