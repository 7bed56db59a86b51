# Removing a group moved the other groups' Idempotency-Keys

Rank 2, fixed.

Found in a check by a model.

**Seen.** After the lowest group was removed, most retries began a second stream in another group. Raising `key_groups` did the same, which the manual warned of.

**Cause.** Keys are hashed over positions in the list of groups.

**Fix.** Keys still move, but the list is part of a stream's epoch, so [the search](keyed-retry-after-model-change-gets-another-answer.md) finds them. Hashing group numbers would have mended only this one edit. For 5 s after an edit every former holder is asked, since its news may lag.

**Test.** `test_after_the_lowest_group_is_removed` and `test_after_key_groups_is_raised_and_lowered`, in `tests/cluster/one_ending/test_keyed_retries.py`.
