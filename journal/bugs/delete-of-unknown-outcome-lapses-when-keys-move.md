# A deleted request whose outcome was unknown ran once keys had moved

Rank 1, fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** Keyed requests got `outcome_unknown`, and their owner's `DELETE` got 404. `key_groups` was raised, and about half of their retries were saved and computed.

**Cause.** An erasure of an id with no record had no key mark, searches did not look at such erasures, and a group that held nothing else was not asked.

**Fix.** A majority saves an attempt's id and mark before the request is sent (`AttemptMarks`). A `DELETE` asks a majority too, and its erasure gets that mark. A search also looks for an erasure of its own id in each group.

The first fix kept the marks in memory, for fear of a row for each refused request. A restart of the whole group, or 65,536 other refusals, then undid the 404. The rows have the same bound, for each owner, but a member now saves that it has let some go, and the `DELETE` gets 503.
Putting the digest into the id would need no rows. It was declined because it changes every keyed id, and so the way in which two releases meet during an upgrade.

**Cost.** A new keyed request waits for one more commit, and has a row for 30 s. One that is refused keeps it for a stream's life, up to about 10 MB for an owner.

**Tests.** `KeyClaims.ADeletedAttemptIsFoundUnderAnotherModelWheneverItsWholeGroupStopped`, `ADeleteOfAnAttemptWhoseMarkMadeWayForOthersIsRefusedForAStreamsLife` and `ADeletedAttemptThatNeverCameIsFoundUnderAnyId`.
