# The coordinator that is nearest most workers can be marked as lagging

Rank 3, open.

**Found by** a model that compared the manual with 0.12.0's promises, by which the quickest coordinator never lagged. It still answers every request, and one that serves always passes `/health`.

**Cause.** 0.12.0 measured only the delay to the nearer workers. A coordinator now also lags if it is [far from every holder of one part](gateway-waits-on-coordinator-that-is-slow-to-one-part.md).

**Why it stays.** The coordinator of that bug can be the quickest by the first measure, so sparing it brings the bug back: it passes `/health` while its requests fail.

**Test.** `Liveness.TheCoordinatorThatIsNearestMostWorkersShouldNeverLag` expects the failure.
