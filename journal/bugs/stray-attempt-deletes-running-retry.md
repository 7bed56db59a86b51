# A coordinator that returned with a stray first attempt deleted the running retry everywhere

Rank 1, fixed.

A check by a model left a keyed request on one coordinator's disk and killed that coordinator. The retry was acknowledged
elsewhere. When the first came back, after a `moehub erase` or past its own copy's expiry, the retry gave 404 on all three.

**Cause.** A copy that nobody has acted on is dropped quietly. But a run of the retry's tokens gave the old copy a driver,
and runs have no times. The copy then looked real, with the first attempt's dates, so its member erased the id for all.

**Fix.** A keyed copy that nobody has acted on takes no run, and its member fetches the driver's copy, which has the times.
To spare that fetch in the usual case, a keyed stream's first claim is also sent as a ballot, which has them too.

**Cost.** One more small message to each peer for each keyed request.

**Tests.** `AStrayBesideARunningRetry.*` and `Strays.AKeyedStreamsFirstTokensNeedNoFetch`.
