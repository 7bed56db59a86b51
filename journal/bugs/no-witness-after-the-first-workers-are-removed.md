# No worker proved a restart after the first five were removed

Rank 2, fixed before its release.

**Found by** a checker of [the fix for stale pages](stale-page-lets-an-old-disk-end-streams.md), a model, on real processes.

**How it showed.** Two workers were added to five, and the five were drained and removed. A coordinator then restarted while a peer was away.
A cancel got 503 for the 40 s that it was tried, as after a reboot.

**Cause.** A worker decided only at its start whether it was among the first five. Those that moved up later witnessed nothing.

**Fix.** A worker decides again at each edit of the cluster file. One that has begun stays a witness, of the coordinators that it started with.

**Test.** `test_a_worker_that_moves_up_to_the_first_five_proves_a_restart` in `tests/cluster/saved_streams/test_restarts.py`.
