# A key from before the upgrade gets 503 for another body, just after a retry

Rank 3, open.

**Found by** the independent check, which a model ran: `--trials cold --seed 30414 --seconds 45`, from 0.13.1 to 177ba487.

**How it shows.** 0.13.1 begins a keyed stream. After the upgrade a retry joins it. The same key with another body then gets 503, "another attempt with this Idempotency-Key may be under way".
That lasts for `queue_timeout_s` plus 19 s after the retry, even if the retry was read to its end. Then it gets a stream of its own, as it does at once if nobody has retried. No token is wrong or lost.

**Cause.** By the code: the retry's claim on the key is left to lapse, since the retry may save. Another body waits for that claim's stream, and would get 409 on finding it.
But [a stream of 0.13.1 has no hash of its key](../one-key-one-request.md#what-stays), so it is never found that way.

**Not tried.** Withdrawing the claim once the retry has joined would only begin the second stream sooner. Marking the claim as acknowledged would give a 409, but needs one more message for each keyed request.
Only a client that reuses a key meets this, and only for one stream's life after the upgrade.

**Test.** `test_another_body_need_not_wait_for_a_retry_of_an_earlier_releases_stream` is expected to fail. The independent check has no excuse for it, so its trials with `--upgrade-from` can fail this way.
