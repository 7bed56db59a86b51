# A reading of usage lacked delivered tokens for a moment

Rank 3, fixed.

**Found by** the independent checker, a model. All five coordinators were killed, and one came back on an old disk. The first reading lacked
2 and 4 delivered tokens of two running streams. It was right 0.1 s later.

**Cause.** A running stream counts as long as it is on a majority of the disks that were read. Tokens that were saved together with an absent member are on fewer, until repair copies them.

**Fix.** Such a reading waits 400 ms for repair, and is taken again. Counting the longest copy at once could charge tokens that are never saved, and
no reading may later fall. If repair takes longer still, that one reading is low.

**Test.** `Usages.TokensCountThoughOnlyOneSurvivorHasThem`.
