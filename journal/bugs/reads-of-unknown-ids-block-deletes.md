# Reads of unknown ids used up the room that `DELETE` needs

Rank 3, fixed.

**Found by** an independent tester, a model, who was reading [a fix](waiting-attempt-begins-after-final-404.md). No release had it. After 10,000 such reads, a `DELETE` of an expired turn gave 503.

**Cause.** Every 404 now saved a denial, and those shared one limit with the erasures of unknown ids.

**Fix.** Each kind has its own 10,000.

**Cost.** Up to 2 MB more for an owner.

**Test.** `SavedBars.ReadsOfUnknownIdsLeaveRoomForDeletes`.
