# After an upgrade and a change of model, the key of a stream that 0.7.0 erased starts a new one

Rank 3, partly fixed.

Found by a model while it fixed [keyed retries after a change of model](keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** The POST gets 200 and a new answer, where it should get 404. The erased text does not come back.

**Cause.** Of an erased stream 0.7.0 kept only the id, the owner and a time. The id depends on the model, and the erasure shows neither the model nor whether there was a key.

**Fix.** The upgrade notes a model in each such erasure: that of the store's latest request, or else the running one. Under any other, that owner's keyed requests get 409 `wrong_model` until the erasure lapses.

**Cost.** That refuses the owner's new keys too, for at most `deadline_s` plus `retention_s` after the upgrade, and only if the model changes in that time.

**What cannot be fixed.** If the model changes before or in the restart that upgrades, and the store's latest request is not of the old model, nothing says that it changed. The id is a hash, so the retry looks just like a new key under an unchanged model. Refusing both would break every upgrade that follows a `DELETE`.

**Tests.** `Upgrade.SuspectsTheKeysOfAnOwnerWhoErased*` and `test_so_is_one_that_0_7_0_erased_if_the_model_changes_after_the_upgrade`. `test_a_key_whose_stream_a_release_erased_is_refused` is expected to fail for a store with no request, and both changes at once.
