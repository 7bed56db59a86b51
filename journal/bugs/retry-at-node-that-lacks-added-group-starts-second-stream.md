# A keyed retry at a node that lacked an added group started a second stream

Rank 1, fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** Group 1 was added and given keys, but the push missed c0. Retries at c0 waited for the claims to lapse, and then got new streams in group 0.

**Cause.** A row with no coordinators meant "new" to the gossiper and "removed" to the search, which skipped it. So a group that could not be asked counted as not having the key.

**Fix.** Such a group is searched like any other, which gives 503. A removed group has no row at all, by [the census](old-cluster-file-says-404-for-an-added-groups-stream.md). That also saves which groups were given keys, so a node that has just started knows.

**Cost.** Keyed requests get 503 at such a node until it has the file.

**Test.** `test_a_retry_starts_no_second_stream`, and `moehub_sim --changing-groups`.
