# A restore misses a gap in the logs that ends at a restart

Rank 1, open.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** Each line names the one before it, but a process's first names none. So a gap just before a restart looks like none, and an erasure in it is undone.

A fix would save the last line's time with what that line tells of. None has been tried.

**Test.** `test_a_gap_that_ends_at_a_restart_is_noticed` expects the failure.
