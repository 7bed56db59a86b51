# A keyed list's retry with another `cache_salt` does not name its saved choices

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes: 6 times of 6, streamed or not. It is what [an earlier fix](keyed-list-retry-hides-saved-choices.md) left.

**How it shows.** A keyed list's first choice is deleted, and a retry has another salt. Its 404 has no `stream_ids`, though the other choices can be read. A retry with the first salt names them.

**Cause.** `Readers::find_saved` believes a search, and `KeyFinder::look_up` matches by digest, which the salt changes. An ordinary retry joins by id when it is submitted, which a search never does.
By reading, a search that gets 503 also counts as finding nothing.

**Fix.** A search also matches [the digest without the salt](../one-key-one-request.md). If a search gets 503, so does the list, in place of a final error that would leave choices out.

**Limit.** A list that 0.13.1 stored with a salt has no such digest, so only a retry with that salt names its choices.

**Tests.** `test_a_retry_with_another_salt_names_them_too` and `ApiLists.AStreamedRetryThatFailsLooksForItsOtherChoicesAndBeginsNone`.
