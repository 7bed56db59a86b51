# After a 503, the stock SDK sent an unstreamed background chat again, so two streams ran

Rank 3, fixed.

Suspected in a check by a model.

**Cause.** A background stream goes on without its reader. Only an unknown outcome told the SDK not to retry, and not a stall or a drain after the request was saved.

**Fix.** Every resumable error of a background request with no `Idempotency-Key` has `X-Should-Retry: false`, beside the id to resume.

**Test.** `StreamingTest.TellsAnSdkNotToRepeatABackgroundChatWhoseStreamGoesOn`.
