# A reading of usage lacked delivered tokens for a moment

Rank 1, fixed.

**Found by** the independent checker, a model. All five coordinators were killed, and one came back on an old disk. The first reading lacked
2 and 4 delivered tokens of two running streams. It was right 0.1 s later.

**Cause.** A running stream counts as long as it is on a majority of the disks that were read. Tokens that were saved together with an absent member are on fewer, until repair copies them.

**First fix.** Such a reading waited 400 ms for repair, and then answered regardless. An independent tester, a model, got 33 of 55 tokens
with one slow disk. The wait was also skipped if all members were trusted, a copy that was being written counted as empty, and peers listed only 16,384 streams.

**Fix.** A reading works out the most that can have been delivered, and asks again until that much is surely saved. After 3 s it is 503.
Peers send their streams in pages. Counting the longest copy at once could charge tokens that are never saved, and no reading may later fall.

**Cost.** Under load a reading takes a second round. While repair is stuck there is none.

**Test.** `Usages.TokensCountThoughOnlyOneSurvivorHasThem`, `AReadingWaitsForRepairOrFails` and `AReadingHasEveryRunningStreamOfItsPeers`.
The simulator now holds every reading to both bounds.
