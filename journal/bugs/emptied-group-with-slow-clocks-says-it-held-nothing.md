# An emptied group that first starts with slow clocks notes that it held nothing

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes: 2 runs of 2. It is what [an earlier fix](emptied-peers-say-they-held-nothing.md) leaves.

**How it shows.** Every disk is lost. The empty group runs for 6 s with clocks an hour behind, and restarts with right ones. A restore after
the expiry of the backup's unfinished streams charges 0 of their 200 delivered tokens. With right clocks it charges them all.

**Cause,** by reading. The recovery is dated once, by the group's time. `may_have_lost` then takes the backup's streams for later ones.

**Fix.** A restore charges its backup's copies as saved, and [notes](../unsaved-tokens.md) need no date.

**Test.** `UsageOfAnEmptiedGroup.SlowClocksAtItsFirstStartLoseNoTokens`.
