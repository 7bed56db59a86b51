# A flex request waited without an error at another group that computed nothing

Rank 2, fixed.

**Found by** the simulator, with `--long-faults --replay 1331301504` at 9121049e.

**Cause.** A flex request gets 503 once its group has stalled. That left out one whose host is in another group, since its keeper cannot see that group's line. It went round until its deadline.

**Fix.** The host declines such a request once it has [waited](rare-silences-with-full-caches.md), and the group has computed nothing, for `stall_timeout_s`. A keeper of 0.12.0 takes that for a full queue, as before.
Why that host's idle workers had no room for it, in a cluster with tight memory, was not traced. In a later seed of the kind, the room was promised to a request that its keeper could not save.

**Test.** `GuestsTest.AFlexRequestThatKeepsComingBackLearnsThatItsHostComputesNothing`. The fix changes the seed's course, so the seed no longer shows anything.
