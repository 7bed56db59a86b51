# After `moehub erase`, a group whose clocks were ahead refused follow-ups of new responses

Rank 3, fixed.

**Found by** an independent tester, a model, on real processes. With a lead of 12 s they got 503 for 49 s.

**Cause and fix.** The same as for [the opposite skew](queued-follow-up-outlives-erase-with-skewed-group.md).

**Test.** `SkewedGroups.AnOwnersErasureSparesAFollowUpWhoseParentOnlySeemsEarlier`.
