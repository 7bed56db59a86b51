# A `DELETE` answered 409 although it had erased the stream

Rank 1, fixed.

**Known** as a limit, and shown on real processes by an independent tester, a model, who froze a gateway for 7.5 s in the middle of a `DELETE`. In another order, a follow-up was acknowledged and then erased unasked.

**Cause.** The bar on new follow-ups lasted 6 s, in memory, and nothing stopped an erasure that came later.

**Fix.** A bar is saved, and stands until it is lifted. The stream's group decides once whether that `DELETE` erases, and the erasure waits for that verdict. A group whose bar is left standing asks for the verdict "spare",
and then lifts the bar or finishes the erasure. So a dead `DELETE` blocks nothing for good, and a late one erases nothing.

[The first design](../erasing-follow-ups.md) declined a vote, since the vote on a record needs current members. This one is made of the ledger's saves and reads, for which intact disks are enough.
A bar stops a member's report and not its copy: a member that catches up under a bar would otherwise miss an acknowledged follow-up.

**Cost.** A plain `DELETE` takes a guarded commit more in each group and two in its own, and leaves a row of about 100 bytes in each for a stream's life. One that is held up for 6 s gets 503.
While the stream's group has no majority, a bar that was left stands. With a coordinator or gateway of 0.12.0 in its way, the old race remains.

**Tests.** `GoneStreams.ADelete*`, `GoneStreams.AGroupThatCannotLearnTheVerdictAcknowledgesNoFollowUp` and `SavedBars.*`. The simulator and the independent check no longer excuse either outcome.
