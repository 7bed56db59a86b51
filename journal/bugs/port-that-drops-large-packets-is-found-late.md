# A port that begins to drop large packets is found only after up to 11 s

Rank 3, open.

**Shows** when an idle worker's port stops passing large packets, as after a wrong change of its MTU. The worker still answers roll calls, so it counts as a copy.
A drain of another holder can be called safe in that time, although it leaves the group no copy that can work. No data is lost.

**Cause.** An idle link carries [a large message](../bad-peers-in-step.md#large-packets) only every 10 s, and the silence that follows takes another second to count.

**Fix.** None was built. A drain could wait for a large message from each holder that it counts on.

**Test.** `Liveness.ADrainCountsOnNoHolderThatOnlySmallPacketsReach` expects the failure, on simulated time.
