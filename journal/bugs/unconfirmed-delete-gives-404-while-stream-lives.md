# After a `DELETE` that failed, its coordinator said 404 while the others served the stream

Rank 1, fixed.

A check by a model sent a `DELETE` to a coordinator that was cut off, got 503, and then asked it for the stream.

**Cause.** The erasure went into that member's table at once, and any erasure by a user counted as an answer.

**Fix.** A member says 404 of an erased stream only once a majority has said that its disk holds the erasure. It sends the
erasure with the question, so asking completes a `DELETE` that got half way. Readers that are open wait for the same.

**Cost.** That 404 takes a round trip between coordinators, and is a 503 without a majority.

**Tests.** `Erasing.OneThatNoMajorityHasSavedIsNoAnswer` and
`StreamServiceTest.AReaderIsNotToldOfAnErasureThatNoMajorityHasSaved`.
