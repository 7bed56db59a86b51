# After a switch, a retry at a node that lacked the new group got the old model's answer

Rank 1, fixed.

**Found by** two models, which tested changes of groups and the operator's procedures.

**Seen.** A coordinator was off while the model was changed. A retry there got 200, another id and the old model's tokens, and was charged again.

**Cause.** A row with no coordinators meant "new" to the gossiper and "removed" to the search, which skipped it. So a group that could not be asked counted as not having the key.

**Fix.** Such a group is searched like any other, which gives 503. A removed group has no row at all, by [the census](old-cluster-file-says-404-for-an-added-groups-stream.md). That also saves which groups were given keys, so a node that has just started knows.

**Cost.** Keyed requests get 503 at such a node until it has the file.

**Test.** `test_a_retry_starts_no_second_stream`, and `moehub_sim --changing-groups`.
