# A deleted request whose outcome was unknown ran once keys had moved

Rank 1, partly fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** Keyed requests got `outcome_unknown`, and their owner's `DELETE` got 404. `key_groups` was raised, and about half of their retries were saved and computed.

**Cause.** An erasure of an id with no record had no key mark, searches did not look at such erasures, and a group that held nothing else was not asked.

**Fix.** Members remember the marks of attempts that searched them and never came (`UnsavedAttempts`), and pass those to peers that restart. An erasure of such an id gets the mark, on disk. A search also looks for an erasure of its own id in each group, which needs no memory. Saving every attempt's mark was declined: each refused request would leave a row for two hours.

**Cost.** Up to 6 MB at a coordinator, and one insertion into a map for each keyed request.

**Left.** The retry still runs if the model changed, and between the attempt and its `DELETE` the whole group restarted at once or refused 65,536 other keyed requests. An id does not show its key, so only another way to make ids could close that.

**Test.** `KeyClaims.ADeletedAttemptThatNeverCameIsFoundUnderAnyId` and `AndByItsIdInAnotherGroupEvenIfItsSearchIsForgotten`. `ADeletedAttemptShouldBeFoundUnderAnotherModelEvenIfItsSearchIsForgotten` expects what is left.
