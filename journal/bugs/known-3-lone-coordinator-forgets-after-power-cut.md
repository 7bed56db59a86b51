# A lone coordinator silently forgot acknowledged streams after a power cut

Rank 1, fixed.

**Known before, and shown by** a review of the code by a model. After a power cut that shortened the log, half of 50 streams were gone while `/health` said 200.

**Cause.** `WITNESS`, which tells a cut log from a torn last write, was never synced, so the same power cut set it back too.

**Fix.** A member syncs it before reporting a commit whenever it is alone or a peer is away. With every peer in reach, their write counters do that job, to within a heartbeat.

**Cost.** A second sync in each commit, for a lone coordinator and for a group that lacks a member. A whole group pays nothing.

**Tests.** `test_a_lone_coordinator_notices_a_log_that_a_power_cut_shortened` and `CopiedDisks.TheEndOfTheLogIsGuardedWhileAPeerWouldNotMissIt`.
