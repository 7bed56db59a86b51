# After `moehub erase`, a follow-up of responses in two groups gets 503 if their clocks differ

Rank 3, open.

**Found by** a tester, a model. With one group 12 s ahead, it erased a user, made a new response in each group, and referred to both. All 32 such requests got 503. 0.13.0 does the same.

**Cause,** by reading. `src/api/sources.cc` takes one oldest date from several groups' clocks, so a new source seems older than the faster group's cut-off.

**Fix.** None yet. An oldest date for each group should mend it.

**Test.** `SourcesInTwoGroups.AnEarlierErasureShouldSpareTheirFollowUpThoughClocksDiffer` is expected to fail.
