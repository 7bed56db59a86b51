# After 0.12.0 removed a group, the first upgraded coordinator refuses keyed requests for 5 s

Rank 3, open.

**Found by** an independent tester, a model.

**Cause.** The removed group enters the census at once, since peers still tell of keys that went there. `CensusKeeper::note_earlier_removals` takes it out only once the coordinator has listened for 5 s.

**Why it stays.** 0.12.0 saved a removal only as usage, which stays when the number is used again. So this coordinator sees the same if its file has missed a new group with that number, and only that group's gossip tells the two apart.
Removing it unheard would give its keys second streams, and stop it as forgotten. The 503 can be retried, and it happens once.

**Test.** `test_keys_need_no_group_that_the_last_release_removed` is expected to fail. `make test-rebuilds` runs it.
