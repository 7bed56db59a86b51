# A request that was sent back or moved lost its turn, and could queue for 10 s again

Rank 3, fixed.

Suspected in checks of the fixes by models, in two forms.

**Seen.** A request that queued out its time in one full group did so again in each of two more. A keyed retry whose id was polled while it queued was sent back for a new date, since a 404 is final, and went to the end of the queue.

**Cause.** Each attempt was new to the coordinator that got it.

**Fix.** An attempt says how long those before it queued, and takes its place and its timeout from that. It still gets 1 s to find cache room.

**Cost.** A request that waited in a second full group could get a place there, and now gets 429 sooner. One that is sent back still misses the place that had just come free.

**Test.** `RelayTest.ARequestThatIsSentAgainTellsHowLongItHasQueued` and `StreamServiceTest.ARequestThatHasQueuedBeforeKeepsItsTurnAndItsTimeout`.
