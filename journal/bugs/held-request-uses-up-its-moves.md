# A request that a gateway held got 503 although another group had found room

Rank 3, fixed.

Suspected in a check by a model.

**Cause.** A new request may move to another group twice. Each look for one counted as a move, even if it found none, so both were gone after 0.2 s of the gateway's 3.

**Fix.** Only a move counts.

**Test.** `RelayTest.ANewStreamThatAGatewayHoldsMovesWhenAnotherGroupGetsRoom`.
