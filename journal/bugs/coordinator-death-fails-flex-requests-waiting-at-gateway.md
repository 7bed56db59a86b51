# A coordinator's death failed the flex requests that waited through a gateway

Rank 3, fixed.

A model that tested the cluster under load found it. Those that were queued at the dead coordinator got 503 `outcome_unknown` at their next
refusal for lack of room.

**Cause.** A request that may have left a copy has its refusal worded as an unknown outcome, and `FlexLine` went by that wording.

**Fix.** A trip keeps the reason beside the wording. A flex request whose wait does run out gets `outcome_unknown` if any of its rounds left
a copy.

**Test.** `GatewayLane.AFlexRequestWaitsOnPastItsCoordinatorsDeathAndItsOutcomeStaysUnknown`.
