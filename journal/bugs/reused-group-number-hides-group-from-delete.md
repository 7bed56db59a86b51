# A node that missed a push hid a group whose number had been used before

Rank 1, fixed.

**Found by** two models, which tested changes of groups and the operator's procedures.

**Seen.** Group 1 was removed, and the next group got its number. At a node that missed that push, its streams got 404, and erasures succeeded without it.

**Cause.** A node hid, for as long as it ran, every number that its file had listed and listed no more.

**Fix.** That list is gone. In [the census](old-cluster-file-says-404-for-an-added-groups-stream.md) a removal names the random birth of the group that it means, and news of another birth, or a file that lists the number anew, begins a new generation.

**Cost.** Eight bytes in a group's news.

**Test.** `test_a_number_that_is_used_again_is_a_new_group`, and `moehub_sim --changing-groups`.
