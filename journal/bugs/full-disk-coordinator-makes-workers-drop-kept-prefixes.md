# A coordinator with a full disk made workers drop the rows of kept streams

Rank 3, fixed.

A model that tested the stores found it. A prompt that was sent again after 45 s had no cached tokens.

**Cause.** A member that cannot write takes no new record, and so denied every newer stream. Two denials dropped a claim, however many
vouchings lay between them.

**Fix.** Such a member does not answer, and only two denials in a row count.

**Test.** `QueueWaits.AMemberThatCannotWriteDeniesNoKeptStream` and `CacheMemory.DenialsWithAVouchingBetweenThemDropNothing`.
