# A drain cut off a streamed list that had choices saved for later

Rank 2, fixed.

A tester, a model, found it, with six choices, room for two and a SIGTERM. [Serving such lists](bug-idle-cluster-never-serves-a-long-list.md) caused it,
and it was never released.

**Cause.** A waiting choice's turn began with an ordinary resume, which a draining coordinator refuses.

**Fix.** The resume says that it takes a turn in an open answer, and that coordinator accepts it from its own API lanes.

**Cost.** The drain waits for the whole list, up to `drain_time_s`.

**Test.** `test_a_draining_coordinator_runs_the_choices_that_were_saved_for_later`.
