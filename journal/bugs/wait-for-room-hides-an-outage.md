# A stream that waited for cache room was told `: computing` all through an outage

Rank 3, partly fixed.

**Found by** the simulator, in one seed of 6,000, and traced by a developer, a model. It was not run on real processes.

**Seen.** A per-layer group with tight memory had no live worker. Its other readers got `stalled`, but those of one stream were told for three times `stall_timeout_s` that it was being computed.

**Cause.** A wait for room counted as progress. In that layout the coordinators hold the caches, so they go on saying that room may come, though no stream that holds it can finish.

**Fix.** A place in any line of a coordinator's own hub is no progress while the coordinator cannot drive.

**Left.** In one more per-layer seed a stream with 17 tokens was told `: computing` for over 6 s in which nothing was computed, after the group had begun to serve again. Its cause is not traced, and it has no test.

**Cost.** None known.

**Test.** `StreamServiceTest.AWaitForRoomIsAStallOnlyInAnOutage`.
