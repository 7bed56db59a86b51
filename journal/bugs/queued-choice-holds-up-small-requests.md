# A streamed list that was larger than the caches held up small requests for up to 9 s, again and again

Rank 2, fixed.

A check by a model found it, with eight long choices and a short request every half second.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** A waiting choice queued again after each refusal. All free room was kept for it, though it could not fit until a
sibling ended.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md).

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
