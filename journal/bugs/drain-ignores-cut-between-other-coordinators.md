# A coordinator was called safe to stop while the other two could not reach each other

Rank 3, fixed.

**Found in** a check by a model. `moehub drain` then took it out of service and waited for an hour.

**Cause.** The check counted the coordinators that the asked one hears.

**Fix.** Each coordinator reports the peers that it has not heard for a second. One is safe to stop only if another would keep a majority. A pair counts as cut only if both say so, since one report may date from before a restart, and would make a rolling restart fail by chance.

A worker still counts as another copy if only the asked coordinator reaches it. That coordinator goes on serving.

**Test.** `Recovery.ACoordinatorThatJoinsTwoOthersIsNotSafeToStop`.
