# A streamed list of unequal prompts overfilled an idle cluster's caches, and stalled

Rank 2, fixed.

A check by a model found it, with prompts of 3 and 30,000 tokens and 40 choices of each.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** Any choice that ended, however small, let one more run, and that one asked for no room.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md).

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
