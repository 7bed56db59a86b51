# When flex streams paused for people, a gateway failed the flex requests that waited

Rank 3, fixed.

A model that tested the cluster under load found it. With no fault, 31 to 44 of 60 got 503 `outcome_unknown`.

**Cause.** A gateway leaves a coordinator none of whose streams gets a token, and counted paused flex streams. The requests that it took
along then failed [as after a death](coordinator-death-fails-flex-requests-waiting-at-gateway.md).

**Fix.** Flex streams do not count, and a request that has moved waits on.

**Cost.** A gateway with only flex streams at a coordinator that computes nothing no longer leaves it for that alone.

**Test.** `GatewayLane.ACoordinatorIsNotLeftForItsPausedFlexStreams`.
