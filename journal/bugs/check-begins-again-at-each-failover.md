# Each change of driver began a stream's check again, so some never ended

Rank 2, fixed. No release had it.

**Found by** the simulator, in 1 of 3,000 seeds, once its [limit for recovery](slow-clock-lets-a-spoiled-stream-go-on.md#review) was narrowed. It had been listed as a mere pause.

**Showed** On links of 12 ms with much jitter, a follower took a stream over every 4 to 30 s. Checking its 76 tokens took longer, so it made no token in 135 s.

**Cause.** Only the hub knew how far a check had come, or that it had passed.

**Fix.** Four times a second each hub tells its group's other hubs how many of a stream's tokens it has made in this era, with their digest, and since when one has differed. The next driver goes on from there.
The notes are only in memory, since losing one costs only time. A stream that moves to another group is checked there from its prompt.

Rows in the new era's cache cannot stand in for the notes: a runner goes on drawing past a token that differs. The record has no field for them, and a new one would need a store format.

**Tests.** `CheckedStreamTest.ARightOneIsCheckedOnlyOnce`, `ACheckVouchesForNoOtherTokensAndNoLaterEra` and `AWrongOneEndsThoughItsDriverKeepsChanging`.
