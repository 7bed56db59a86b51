# A streamed request with more choices than cache room got silence until whole answers had been computed

Rank 2, fixed.

A check by a model found it: with `n` = 60 and room for 56 streams, no status line came for 70 s.
Two fixes caused it together, and it was never released.

**Cause.** A choice is now saved only once there is cache room for it, and one that was refused
[waited for its siblings to end](idle-cluster-never-serves-a-long-list.md). But a streamed answer's head waits for all
its choices.

**Fix.** The choices of a streamed request wait for at most `stall_timeout_s`. Sending the head early was
declined: it is the acknowledgement that every choice is saved, and lists ids that can still change.

**Cost.** At first they did not wait at all, which [refused lists that 0.7.0 had served](idle-cluster-never-serves-a-long-list.md).

**Tests.** `ApiStreamedList.IsTakenBackAtTheStallTimeoutInABusyCluster` and
`test_streamed_choices_past_the_cache_room_are_answered_within_the_stall_timeout`.
