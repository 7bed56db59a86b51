# An erasure did not stop a slow reader whose stream had already expired

Rank 2, fixed.

A check by a model stopped reading a large `"store": false` answer. After its expiry, `moehub erase` and a `DELETE`, the client still read all 47 MB.

**Cause.** Expiry [does not cut a reader off](slow-reader-keeps-erased-stream.md), and erasing an expired stream left no mark that the API lane's question could find.

**Fix.** A `DELETE` that finds only an expired stream saves the same erasure as one that finds nothing. The question now carries each stream's owner and date, so
a member that has no copy can look up that erasure and the owner's. Cutting readers off at expiry was declined, since a slow client would lose its answer.

**Cost.** Such a `DELETE` counts towards the key's 10,000 unknown ids, and keeps its `Idempotency-Key` refused for longer.

**Test.** `StreamServiceTest.AStreamThatHasExpiredCanStillBeErasedForItsSlowReaders`.
