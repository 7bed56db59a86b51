# After a stall, a background stream no longer counted against `--max-streams`

Rank 3, fixed.

A check by a model found it.

**Cause.** The slot was held by a reader with no client, which got `stalled` like any other and was dropped.

**Fix.** That reader attaches again until the stream has ended or is unknown. It no longer counts as an open answer, so a
stopping gateway does not wait for it.

**Cost.** None found.

**Test.** `ApiBounds.ABackgroundStreamKeepsItsSlotThroughAStallAndIsNoOpenAnswer`.
