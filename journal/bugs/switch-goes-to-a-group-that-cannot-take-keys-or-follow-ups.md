# `group switch` put a group in service that refused keyed requests and follow-ups

Rank 2, fixed.

A tester of upkeep, a model, found it on real processes. One of its three coordinators had never started.

**Cause.** The command looked only at coverage and health.

**Fix.** It waits until a majority can vouch for every stream, names the absent coordinators, and waits until the other groups hear the new one.
`caught_up` would have been too strict: an old group with one dead coordinator may lack it for good.

**Test.** `GroupChecks.ASwitchWaitsUntilTheNewGroupCanTakeEveryRequestFromEveryCoordinator`.
