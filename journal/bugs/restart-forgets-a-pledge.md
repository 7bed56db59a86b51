# A restart forgets a pledge, and a late denial drops an acknowledged request

Rank 1, open.

**Found by** a simulator seed, whose recovery drill lost an acknowledged request. It has not been seen on real processes.

**Cause.** While a coordinator is away, a 404 for an id needs a denial. A majority first pledges to keep that record out, and then saves an erasure. A pledge is only in memory. If the one that saved the denial dies before it spreads, and the other restarts, a request that was
sent before the denial can still be acknowledged. When the first returns, its denial drops the request, unless the stream has a driver or a token by then. So no delivered token is lost.

| Option | Why it is not built |
|---|---|
| Save the pledge | A new stored value, which the last release would skip |
| A member that has just started refuses requests that were sent before | Untried. A denial can be dated ahead of the start, and repair must still bring in acknowledged copies |

**Test.** `ADenialSparesARequestThatWasAcknowledgedAfterItsPledgerRestarted` expects the failure.
