# A restored group vouches for keys by one node's cluster file

Rank 1, fixed.

**Found by** an independent tester, a model.

**Showed** One coordinator's file lacked group 1. Group 0 was restored without logs and with an older keys file while group 1 was
down. All three coordinators served a revoked key until group 1 returned.

**Cause** `KeyWatch::reconfigure` takes the groups to wait for from the file, and peers take its word at second hand.

**Fix** The watch also waits for every group of the census, and a group whose disks are not new first reads that. Each answer
about keys names the groups that its sender waits for, since it can come before the sender's census does. `group forget` takes the
cluster's secret, or a restored group beside a lost one would be locked out for good.

**Cost** Beside a group that is lost for good, a restored group serves no key until `group forget`. Editing the file is not enough.

**Tests** `test_a_restored_group_waits_for_a_group_that_one_of_its_files_lacks` and
`NewGroup.WaitsForEveryGroupOfItsCensusAndOfAnothersUntilThatIsForgotten`.
