# Two choices of a streamed list took the room of one that had ended, and the list stalled

Rank 2, fixed.

A check by a model found it, with 50 choices and room for five or six.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** The coordinator gave an ended choice's room to the one that queued, while the API lane started the next turn, which
asked for no room.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md).

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
