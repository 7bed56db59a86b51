# A stream with no ending was charged for tokens that were never saved

Rank 3, fixed.

Found by a model, by reading. A driver was cut off with 10 tokens saved, and computed 60 more. Once the stream was erased or had expired, it cost 70.

**Cause.** It was charged for its longest copy.

**Fix.** Each member notes what it held, and the stream costs the most that a majority can have held. While a member is gone, [no design can know more](../exact-usage.md#streams-with-no-ending).

**Tests.** `Usages.TokensThatNoMajorityHeldDoNotCountThoughTheStreamGoesWithoutAnEnding`. `Usages.AnErasedStreamCountsWhatTheMemberThatIsGoneMayHaveDelivered` guards the other side.
