# Behind a gateway, a drain still cut off a streamed list

Rank 3, fixed.

A check by a model found it, with one coordinator, six choices, room for two and a SIGTERM.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** A draining coordinator accepted a choice's turn only from its own API lanes.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md).

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
