# A streamed list that came at a busy moment ran one choice at a time on an idle cluster

Rank 2, fixed.

A check by a model found it, with ten choices that found one place, and failed at their deadline.
Running a streamed list's choices by turns caused it, and it was never released.

**Cause.** As many choices ran at once as had found room at first. Nothing asked again.

**Fix.** The turns [were undone](idle-cluster-never-serves-a-long-list.md). The first cure, queueing one waiting choice at a time,
caused two more bugs.

**Cost.** A streamed list whose choices do not all find room gets 429, before anything is acknowledged.

**Test.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` expects that 429.
