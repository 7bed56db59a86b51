# With one clock slightly ahead, a request can appear after its 404 and outlive moehub erase

Rank 1, open.

**Found by** the second tester of the records' fixes, a model. c2's clock is 20 s ahead, which is allowed. While c1 is cut off, c2 saves a request alone and answers `outcome_unknown`, and is then cut off itself.
Within those 20 s the client gets 404 for the id, or an operator erases its key. When c2 returns, the stream can be read.

**Cause.** Two members date a request by the later of their clocks, so that a slow one shortens no stream's life. A denial or a cut-off covers only what is dated before the present time of the majority that saves it, which may be earlier.
Only a request that was never acknowledged can slip through, since a majority holds any other.

**Not fixed.** It was found at the end of the work, and neither simple cure is safe. Dating requests by the earlier clock, or moving the cut-off `max_clock_skew_s` ahead, lets an erasure cover a stream that is begun after it,
at a member that has not heard of it yet. Left to try: have each denial and cut-off name the absent members' boot ids and write counters, instead of a time.

**Test.** `KnownBugs.ARequestThatASlightlyFastClockDatedStaysDenied` is expected to fail.
