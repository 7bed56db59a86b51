# A stream that waited in line was told `: computing` all through an outage

Rank 3, fixed.

**Found by** the simulator, in three seeds of about 10,000, and traced by a developer, a model. It was not run on real processes.

**Seen.** A per-layer group with tight memory had no live worker. Its other readers got `stalled`, but those of one stream were told for three times `stall_timeout_s` that it was being computed.

**Cause.** A wait for room counted as progress. In that layout the coordinators hold the caches, so they go on saying that room may come, though no stream that holds it can finish.

**Fix.** A place in any line of a coordinator's own hub is no progress while the coordinator cannot drive.

**Guessed wrongly.** The first fix covered only waits for room. Two more seeds showed the same for a wait behind other streams; why their hubs took that line to be moving was not traced.

**Cost.** None known.

**Test.** `StreamServiceTest.AWaitAtAHubThatWorksIsAStallOnlyInAnOutage`.
