# A lagging coordinator refused a conversation that had passed through a dead group

Rank 3, fixed.

**Found by** a tester of the fixes, a model, by reading. No release had it.

**Cause.** A group needs no [mark](delete-needs-every-group.md) for a source of which it holds a follow-up. `CopyDesk` looked for one only when the request came. A coordinator that got the previous turn a moment later still waited for the dead group, and gave 503.

**Fix.** It looks again at each tick.

**Cost.** None.

**Test.** `GoneStreams.AFollowUpNeedsNoMarkOnceItsCoordinatorHasCaughtUpWithAnEarlierOne`.
