# A keyed request's first attempt could delete its running retry in two more ways

Rank 1, fixed.

**Found in** a check of [the first fix](stray-attempt-deletes-running-retry.md) by a model, who read both in the code. Unit tests then showed them; they were not run on real processes. No release had them.

**How.** A coordinator claimed a keyed stream and died before anybody heard of that. The others dropped their copies at its expiry, and a retry began. The first came back within 49 s, and its expiry erased the id. Or a coordinator came back with a stray attempt between the two steps of a `moehub erase`, and listed it for the second step.

**Cause.** Both erasures covered the id, whenever a copy had been created.

**Fix.** The expiry of an unfinished copy covers only copies created before that expiry. The erasure of a copy that may be a stray covers only those created before the cut-off.

Leaving strays out of the list was the first idea. But an acknowledged request can look like a stray, and then its key would begin a stream that the returning driver erases.

**A gap in that fix.** The coordinator that holds such an erasure took it for one of the whole id. The suspected 404 for an acknowledged retry did not show, since a holder never says that it lacks a record. But a `DELETE` there [was confirmed and erased nothing](delete-at-returning-coordinator-misses-reused-key.md), and a read got a 404 that a retry on an absent disk later undid. Now such an erasure answers neither, and both go on as for an unknown id.

**Cost.** After a restart with a peer away, a keyed stream that `moehub erase` took before its first token gives 503 instead of 404, as an unknown id does. So does one that only the order's cut-off covers. The simulator showed each, in about one seed of 10,000, and now declares the absent peer lost there.

**Tests.** `AStrayBesideARunningRetry.ExpiresAloneThoughItsMakerHadClaimedIt` and `AStrayErasedByALateSecondStep.*`.
