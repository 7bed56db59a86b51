# A restore deleted a retry's follow-ups, unless it met the retry first

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. About half were lost, and all if the retry had expired or been deleted with `follow_ups=keep`.

**Cause.** The source's erasure was [narrowed](restore-of-an-expired-copy-deletes-a-live-retry.md) only for a copy of the source.

**Fix.** A follow-up that has begun narrows each of its sources' erasures that was made before it, whether it is in the folder, in the backup or at a peer. So a restored member looks at every record that it lacks.

**Second fix.** An erasure of 0.13.0 or earlier has no date to go by. A restore now [dates it by the backup](../a-restore-fences-the-past.md#erasures-without-a-date).

**Tests.** `AnyTwoHistoriesAndLogs`, `RetryOfADeletedStream.LeavesAFollowUpThatNeedsNoCopyOfIt` and `KeepsItsFollowUpIfTheErasureHasNoDate`.
