# A keyed stream was charged twice when a member with a later date returned

Rank 2, fixed.

Found by a model, by reading. Two attempts with one key were made a second apart, and the member with the later one was not heard and then stopped.
When it came back a minute later, 1 request and 10 tokens became 2 and 20.

**Cause.** Its charge had a later serial than the one that had been folded, so the total did not refuse it.

**Fix.** Folding leaves a [receipt](../exact-usage.md#attempts-with-different-dates), which such a charge joins.

**Test.** `Usages.AKeyedStreamCountsOnceThoughAMemberWithALaterDateReturnsAfterItWasFolded`.
