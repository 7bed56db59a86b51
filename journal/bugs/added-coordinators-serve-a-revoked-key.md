# Two added coordinators served a revoked key until the old one started

Rank 2, fixed.

**Found by** an independent tester, a model, which went from one coordinator to three with an outdated keys file and started the new ones first.

**Cause** A majority of empty disks took itself for a new cluster, and vouched for the file.

**Fix** Empty disks vouch only once they have heard every coordinator that is not declared lost. The first fix spared a keys file that said that no command had reached
a cluster with it, so a copy from before the first such command still passed. Those two nodes have just what a new cluster's have, so that exception had to go.

**Cost** A new cluster serves no key until each coordinator has started once, or is declared lost.

**Test** `test_added_coordinators_wait_for_the_one_that_knows_of_a_revocation`.
