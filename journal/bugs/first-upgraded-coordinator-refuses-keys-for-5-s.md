# After 0.12.0 removed a group, the first upgraded coordinator refuses keyed requests for 5 s

Rank 3, open.

**Found by** an independent tester, a model.

**Cause** By reading: the removed group enters the census at once, but `CensusKeeper::note_earlier_removals` takes it out only once the coordinator has listened for 5 s.

No fix has been tried, and there is no test yet.
