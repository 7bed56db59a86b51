# A keyed list that was retried with another `cache_salt` ran twice

Rank 3, partly fixed.

**Found by** an independent tester, a model, on real processes. So did a response with an `item_reference`, and any request once keys had moved.

**Cause.** A key's digest includes the salt. Those ids were made from the digest, and a group that no longer had the key was searched only by it.

**Fix.** The ids leave the salt out. A retry with no stream of its own joins the one that has its id in another group.

**What is left.** Another model gives another id, as does 0.13.0 for a list or [a schema](salted-retry-with-a-schema-runs-twice-after-an-upgrade.md), and `?store=true` for a body with `store: false`. A retry that also changes its salt then has nothing in common with its stream.
Taking the salt out of the digest would mend that, but the same retry with an unchanged salt would then run twice between releases, which is the likelier case. A second digest in each record, ending and erasure needs a new store format.

**Beside 0.13.0.** A coordinator of 0.13.0 also runs such a retry of a stream that this release began. In two runs under faults with both releases, 39 keys ran again, each with an attempt at 0.13.0.
None did in a run without new salts, nor in two without 0.13.0. A retried list that then gets 503 can be charged for a choice whose id its client never saw, so that usage shows more requests than the client knows of.

**Tests.** `test_another_salt_joins_also_once_keys_have_moved`. `test_another_salt_joins_after_a_change_of_model` and `test_another_salt_joins_if_the_url_overrides_store_too` are expected to fail.
