# A drain cut off a streamed list that had choices saved for later

Rank 2, fixed.

A check by a model found it, with six choices, room for two and a SIGTERM.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** A waiting choice's turn began with an ordinary resume, which a draining coordinator refuses.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md). The first cure, letting a turn through the drain,
[missed gateways](drain-cuts-streamed-list-behind-gateway.md).

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
