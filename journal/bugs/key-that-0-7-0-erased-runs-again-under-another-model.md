# After an upgrade and a change of model, the key of a stream that 0.7.0 erased starts a new one

Rank 3, fixed.

Found by a model while it fixed [keyed retries after a change of model](keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** The POST gets 200 and a new answer, where it should get 404. The erased text does not come back.

**Cause.** Of an erased stream 0.7.0 kept only the id, the owner and a time. The id depends on the model, and the erasure shows neither the model nor whether there was a key.

**First fix.** The upgrade noted a model in each such erasure: that of the store's latest request, or else the running one. Under any other, that owner's keyed requests get 409 `wrong_model` until the erasure lapses.
Both were guesses. They were wrong if the model changed in the restart that upgraded a store with no request, or had changed since the erasure.

**Second fix.** The conversion noted a model only if all of the store's requests had it, and one of them was no younger than the erased stream. That was still a guess. It was wrong if every stream of another model had gone, and an older one of this model was left.

**Fix.** It notes a model that matches none, also in place of one that 0.8.0 or 0.9.0 guessed.

**Cost.** After an upgrade from 0.7.0, an owner who had erased a stream gets 409 for new keys too, even under an unchanged model, for at most `deadline_s` plus `retention_s`.

**Tests.** `test_a_key_whose_stream_a_release_erased_is_refused`, `Upgrade.Suspects*` and `test_so_is_one_that_0_7_0_erased_if_the_model_changes_after_the_upgrade`.
