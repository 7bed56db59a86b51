# A keyed request's first attempt could delete its running retry in two more ways

Rank 1, partly fixed.

**Found by** the developer of [the first fix](bug-stray-attempt-deletes-running-retry.md), a model, who read both in the code. Unit tests then showed them; they were not run on real processes. No release had them.

**How.** A coordinator claimed a keyed stream and died before anybody heard of that. The others dropped their copies at its expiry, and a retry began. The first came back within 49 s, and its expiry erased the id. Or a coordinator came back with a stray attempt between the two steps of a `moehub erase`, and listed it for the second step.

**Cause.** Both erasures covered the id, whenever a copy had been created.

**Fix.** The expiry of an unfinished copy covers only copies created before that expiry. The erasure of a copy that may be a stray covers only those created before the cut-off.

Leaving strays out of the list was the first idea. But an acknowledged request can look like a stray, and then its key would begin a stream that the returning driver erases.

**What remains.** Until the coordinator that listed the stray has fetched the retry, it can take the id for erased.

**Tests.** `AStrayBesideARunningRetry.ExpiresAloneThoughItsMakerHadClaimedIt` and `IsErasedAloneByALateSecondStep`.
