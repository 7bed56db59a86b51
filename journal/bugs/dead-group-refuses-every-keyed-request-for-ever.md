# After a change of `key_groups`, one dead group stopped every keyed request for ever

Rank 2, fixed.

Found in a check by a model. No release had this bug: [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md) brought it in.

**Seen.** A group died while it held keys of an earlier epoch. Every new keyed request got 503 in the healthy group, long after those streams had expired.

**Cause.** What a silent group last said of its keys was kept and passed on with no time on it.

**Fix.** It has an age, and lapses after `deadline_s` plus `retention_s`. So does the doubt about a group that was never heard.

**What that left,** as a model found by reading. A retry started a second stream if the dead group was taken out of the file, or if those settings were lowered with the change.
Now [the census](old-cluster-file-says-404-for-an-added-groups-stream.md) keeps the group, and the longest life that it may have given. Nothing can tell a retry from a new key while the group is dead, so keyed requests are refused until that life is over, or until the operator accepts second streams with `moehub group forget`.
The tests are `test_a_lost_groups_keys_are_refused_until_the_operator_forgets_it` and `test_a_lowered_retention_does_not_shorten_the_wait_for_a_groups_keys`.

**Test.** `SilentGroups.CountAsHoldingKeysOnlyWhileAStreamOfTheirsCanLast`.
