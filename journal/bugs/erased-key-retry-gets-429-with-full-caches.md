# With full caches, the keyed retry of an erased stream got 429 instead of 404

Rank 3, fixed.

Found in a check by a model, in [the new reservation of room](full-cache-acknowledges-then-stalls.md).
The retry waited 10 s and got 429. Nothing erased was shown.

**Cause.** The erasure becomes the answer only when the request is to be saved, which had come to need cache room.

**Fix.** A request whose stream is known to be erased seeks no room. It costs one look-up. A coordinator that is at its
limit of streams still queues it first, as before.

**Test.** `StreamServiceTest.ARetryOfAnErasedRequestNeedsNoCacheRoomToBeToldSo`.
