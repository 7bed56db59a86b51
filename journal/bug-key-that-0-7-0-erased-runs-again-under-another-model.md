# After an upgrade and a change of model, the key of a stream that 0.7.0 erased starts a new one

Rank 3, open.

Found by a model while it fixed [keyed retries after a change of model](bug-keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** The POST gets 200 and a new answer, where it should get 404. The erased text does not come back.

**Cause.** Of an erased stream 0.7.0 kept only the id, the owner and a time. The id depends on the model, and the erasure shows neither the model nor whether there was a key.

**Not fixed.** The only sure way is to refuse every keyed request of anyone who erased anything, after every upgrade, even with the same model. It ends by itself `deadline_s` plus `retention_s` after the upgrade.

**Test.** `test_a_key_whose_stream_a_release_erased_is_refused` is expected to fail with another model.
