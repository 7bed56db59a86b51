# A keyed list that was retried with another `cache_salt` ran twice

Rank 3, fixed.

**Found by** an independent tester, a model, on real processes. So did a response with an `item_reference`, and any request once keys had moved.

**Cause.** A key's digest includes the salt. Those ids were made from the digest, and a group that no longer had the key was searched only by it.

**The first fix** left the salt out of the ids. That failed wherever the id changed too: under another model, with `?store=true` for a body with `store: false`, and between 0.13.0 and 0.13.1.
In two runs under faults with both of those releases, 39 keys ran again.

**Fix.** A key names [one request](../one-key-one-request.md). A stream's mark has the key's own hash, and a digest without the salt.

**Limit.** What 0.13.1 or an earlier release stored has neither. If it was sent with a salt, a retry that changes both that salt and its id cannot find it. That ends one stream's life after the upgrade.

**Tests.** `test_another_salt_joins_also_once_keys_have_moved`, `test_another_salt_joins_after_a_change_of_model`, `test_another_salt_joins_if_the_url_overrides_store_too`, the `OneKey` tests, and `moehub_sim --changing-groups`.
