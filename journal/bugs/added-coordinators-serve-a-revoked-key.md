# Two added coordinators served a revoked key until the old one started

Rank 2, partly fixed.

**Found by** an independent tester, a model, which went from one coordinator to three with an outdated keys file and started the new ones first.

**Cause** A majority of empty disks took itself for a new cluster, and vouched for the file.

**Fix** It does so only if the keys file says that no command has reached a cluster with it.

**What is left** A copy from before the first such command still passes. Those two nodes then have just what a new cluster's have, so only refusing
every user until all of a new cluster's coordinators have started would help.

**Cost** A new cluster with a used or hand-written keys file serves no key until each coordinator has started once, or is declared lost.

**Test** `test_added_coordinators_wait_for_the_one_that_knows_of_a_revocation`, whose second case is expected to fail.
