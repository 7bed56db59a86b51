# After an upgrade and a change of model, the key of a stream that 0.7.0 erased starts a new one

Rank 3, fixed.

Found by a model while it fixed [keyed retries after a change of model](keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** The POST gets 200 and a new answer, where it should get 404. The erased text does not come back.

**Cause.** Of an erased stream 0.7.0 kept only the id, the owner and a time. The id depends on the model, and the erasure shows neither the model nor whether there was a key.

**First fix.** The upgrade noted a model in each such erasure: that of the store's latest request, or else the running one. Under any other, that owner's keyed requests get 409 `wrong_model` until the erasure lapses.
Both were guesses. They were wrong if the model changed in the restart that upgraded a store with no request, or had changed since the erasure.

**Fix.** The conversion notes a model only if all of the store's requests have it, and one of them has a deadline no later than the erased stream's. Otherwise it notes one that matches none.

**Cost.** That refuses the owner's new keys too, for at most `deadline_s` plus `retention_s` after the upgrade. It now also happens under an unchanged model, if the erased stream was the store's oldest.

**Not built.** Never noting a model needs no evidence, but it refuses every new key after any upgrade that follows a `DELETE`, for as long as the retention. The folder's `tokenizers` notes list its models, but a wiped disk loses them.

**What it assumes.** That the store's requests show a change of model that was made under 0.7.0. They do not if every stream of the other model has been erased or has expired, and an older one of this model is left, or the stream was erased after its deadline. An erasure that 0.8.0 or 0.9.0 has upgraded keeps the model that they noted.

**Tests.** `test_a_key_whose_stream_a_release_erased_is_refused`, `Upgrade.Suspects*` and `test_so_is_one_that_0_7_0_erased_if_the_model_changes_after_the_upgrade`.
