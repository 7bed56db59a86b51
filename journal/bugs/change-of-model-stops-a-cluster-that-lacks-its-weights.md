# A change of model stopped every node, though none had the weights

Rank 2, fixed.

**Found by** a tester, a model, that changed the model twice by the manual.

**How it showed.** The first change took the nodes off the first host. For the second, the manual put the folder there again. `deploy --all-at-once` restarted every node, and they waited for ever.

**Cause.** Nodes fetch only from nodes, and `deploy` never looked where the weights were.

**Fix.** The survey lists each folder's weight files. Before any step that starts a node, the hosts of the cluster's nodes must have them all between them. The refusal names a host to copy the folder to.
It is not checked while a host is missed or skipped, since that one may have them.

**Test.** `DeploySteps.AChangeOfModelIsPlannedExactlyIfItsNodesCanOnlyRunTheWantedOne`.
