# In `mixed`, one partly cut-off coordinator slowed every other's streams up to 30 times

Rank 2, fixed.

A check by a model found it, by cutting one coordinator from both holders of a shard.

**Cause.** Every coordinator sends runners its own list of holders five times a second, and a runner obeyed whichever came last. While
that was the cut-off one's, calls for that shard had nowhere to go.

**Fix.** A runner merges the lists that it has had in the last second.

**Cost.** If a worker and a coordinator die together, runners list the worker for up to a second longer. They pass it over as silent meanwhile.

**Tests.** `PartialCuts.ACoordinatorThatHearsNoHoldersDoesNotHoldUpTheOthersStreams` and `MergedRosters.*`.
