# A restore forgot which groups had held keys, so a retry started a second stream

Rank 2, fixed.

**Found in** a check by a model. `key_groups` was lowered, group 0 was restored onto a new disk, and a retry came before the former holder was back.

**Cause.** The backup has the file `key-holders`, but the restore did not take it.

**Fix.** It adds the backup's groups to the folder's. The other coordinators hear them by gossip.

**Test.** `test_a_former_holder_that_starts_late_is_waited_for[True]`.
