# A suspect disk saves a follow-up of an erased turn

Rank 2, fixed before any release had it.

**Found by** the simulator, in about one seed of 15,000. A `DELETE` was saved on two members. One crashed, and the other came back with an older copy of its files.
A follow-up that had read the turn before the `DELETE` then arrived, and that member and the third acknowledged it.

**Cause.** A member is trusted for any record that was made since it started. But a follow-up is kept out by its sources' erasures, which are older.

**Fix.** A member that is still merging, or whose disk is suspect, says nothing of a record with sources. An intact one still has full trust for a new follow-up,
where treating it as keyed would have failed its cancel after every restart with a peer away.

**Test.** `FollowUps.ThatComeAfterTheErasureAreNotSavedByADiskThatHasForgottenIt`.
