# A restored group vouches for keys by one node's cluster file

Rank 1, open.

**Found by** an independent tester, a model.

**Showed** One coordinator's file lacked group 1. Group 0 was restored without logs and with an older keys file while group 1 was
down. All three coordinators served a revoked key until group 1 returned.

**Cause** `KeyWatch::reconfigure` takes the groups to wait for from the file, and peers take its word at second hand.

**Fix** Not tried yet. The watch should go by the groups that the ledger lists. The route that forgets a group must then take the
cluster's secret, or a restored group beside a lost one is locked out for good.

**Cost** None so far.

**Test** `test_a_restored_group_waits_for_a_group_that_one_of_its_files_lacks` is expected to fail.
