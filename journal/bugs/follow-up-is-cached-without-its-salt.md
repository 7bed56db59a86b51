# A follow-up cached a salted conversation without its salt

Rank 1, fixed.

**Found by** a model that listed the manual's limits. The manual admitted it.

**Showed.** A proxy's tenant sends a document with a `cache_salt`, and then a follow-up without one. Any request of that key with no salt can then tell from `cached_tokens` that the document was sent.

**Cause.** A follow-up copied the earlier turns, but took its salt only from its own body.

**Fix.** With no salt of its own it takes that of the streams that it names, by `previous_response_id` or by references to items. If their salts differ it takes a hash of them all, since the first alone would show one tenant's text to another. The salt is no part of a keyed id, so retries join as before.

**Test.** `test_a_follow_up_is_cached_under_the_salt_of_what_it_copies`.
