# The planner refused a few tight clusters that would fit

Rank 3, partly fixed.

A known issue, from [trials of placement](../placement.md). A seeded test refused 82 of 3,191 small groups that fit.

**Cause.** Copies were placed greedily, in two orders, and never taken back further than one move.

**Fix.** If both fail, a backtracking search tries up to 200,000 steps, and the test now refuses none. The planner uses it only when no
cut fits without it, so every cluster file that was accepted keeps its cut.

**Cost.** A few milliseconds for each cut that does not fit. Packing is NP-hard, so a large group that only just fits can still be refused, with its shortfall.

**Test.** `TightGroups.AreRefusedOnlyIfNoPlacementFits`. `ALargeOneThatOnlyJustFitsShouldBePlaced` shows the limit, and is expected to fail.
