# A node's own look-up of a refused request sent the client's retry to the back of the queue

Rank 3, fixed.

A check by a model found it, with a limited key's background request that got 429 and was at once sent to another coordinator. It was never released.

**Cause.** The first node [kept the refused request's slot](refused-background-requests-keep-slots.md), and asked after its stream.
That counts as a client's read, so the group denied the id, and sent the queued retry back as older than the denial.

**Fix.** A request that was refused unsaved is not asked after.

**Cost.** None.

**Test.** `ApiBounds.ARefusedBackgroundRequestKeepsItsSlotOnlyIfItMayBeSaved`.
