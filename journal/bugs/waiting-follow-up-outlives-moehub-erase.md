# A waiting follow-up saved erased text again just after `moehub erase`

Rank 2, fixed.

**Found by** an independent tester, a model, with no fault. The command itself freed the slot that the follow-up was waiting for.

**Cause.** The cut-off was compared only with a new record's own date, which is moved past it.

**Fix.** A follow-up comes with the date of the oldest stream that it has read. A member that knows a later cut-off does not let it be saved, if it reached the cluster before or soon after that. Its client gets 503, and then 404 for the parent.

**Cost.** If the command fails between its two steps, that key's follow-ups of older turns get 503 for 49 s. Between two groups the comparison [at first relied on their clocks](queued-follow-up-outlives-erase-with-skewed-group.md).

**Test.** `GoneStreams.AFollowUpThatHasWaitedSinceBeforeItsOwnerWasErasedIsNotSaved`.
