# A keyed list's retry with another `cache_salt` does not name its saved choices

Rank 3, open.

**Found by** a tester of the fixes, a model, on real processes: 6 times of 6, streamed or not. It is what [an earlier fix](keyed-list-retry-hides-saved-choices.md) left.

**How it shows.** A keyed list's first choice is deleted, and a retry has another salt. Its 404 has no `stream_ids`, though the other choices can be read. A retry with the first salt names them.

**Cause.** `Readers::find_saved` believes a search, and `KeyFinder::look_up` matches by digest, which the salt changes. An ordinary retry joins by id when it is submitted, which a search never does.
By reading, a search that gets 503 also counts as finding nothing.

No fix has been tried. A poll of each id that the search missed would find these choices, but its 404 would bar the id of one that was never saved.

**Test.** `test_a_retry_with_another_salt_names_them_too` is expected to fail.
