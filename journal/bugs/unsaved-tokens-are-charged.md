# A stream with no ending was charged for tokens that were never saved

Rank 1, partly fixed.

Found by a model, by reading. A driver was cut off with 10 tokens saved, and computed 60 more. Once the stream was erased or had expired, it cost 70.

**Cause.** It was charged for its longest copy.

**Fix.** Each member notes what it held, and the stream costs the most that a majority can have held.

An independent tester, a model, then showed 32 to 64 tokens too many on real processes, with a coordinator that had been down since before they were made.
A silent member was taken to have held everything. Now each member also notes how long its copy was when a peer went out of contact, and whether it remembers all that it delivered.
Writing that bound into the silent member's own place was tried on paper first. It charges too little when the silent member and the third had saved more.

**What remains.** Tokens that were on their way to a member when it went, or whose driver has since restarted, still count, and so can a copy's length
if the stream is erased during the vote on its cancel. [Today's disks cannot tell](../exact-usage.md#streams-with-no-ending). Saving the count on a majority before each delivery
could, at a commit and a round trip for every token. That has not been tried.

**Cost.** Five more counts in such a row, and one pass over the records when a peer goes.

**Tests.** `Usages.TokensThatNoMajorityHeldDoNotCountThoughTheStreamGoesWithoutAnEnding`. `Usages.AnErasedStreamCountsWhatTheMemberThatIsGoneMayHaveDelivered` guards the other side.
`TokensThatWereMadeAfterAMemberWentAreNotTakenToBeOnItsDisk` shows the second fix, and `TokensThatWereOnTheirWayToAMemberThatWentShouldNotCount` is expected to fail.

`moehub_sim --replay 557019919` at 8854e924 shows the case of a cancel: a member erases the stream before it learns of the ending at 0 tokens, and a reading counts its 38. The simulator does not excuse that, so about one seed in 16,000 fails.
