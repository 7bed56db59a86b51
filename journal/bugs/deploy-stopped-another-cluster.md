# `deploy` stopped another cluster, to which a new host had belonged

Rank 2, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** A worker's machine left cluster A while it was down, and was added to B after its repair. B's deploy stopped all of A's nodes, deleted their secrets, and gave A's gateway B's.

**Cause.** Any secret on a listed host counted as this cluster's, so the new host's old cluster file led to A's hosts.

**Fix.** A secret is ours if it is the present one, is noted in `former-hosts.txt`, or lies beside an earlier version of our cluster file. That is a file which shares two hosts with ours, and most of one group's coordinators.
Trusting a running node that we list on that host would not do, since both clusters give out the same names.
A listed host with another secret and enabled services is refused, for it may be a mistyped address. `--files-only` only misses it, so that no revocation is held up.
The cost is that one deploy cannot change both the secret and most coordinators' addresses.

**Tests.** `DeploySteps.AfterAnyHistoryItReachesItsGoalAndHasTouchedOnlyItsOwnHosts` and `test_a_machine_of_another_cluster_is_refused_and_leads_to_none_of_its_hosts`.
