# A gateway's 503 blamed the keys file of a coordinator that had only restarted

Rank 3, fixed.

**Found by** a model. The error said "its keys file differs from the gateway's", though the files were the same.

**Cause.** `Gatekeeper` had one message for a key that it does not accept, and for any key before a majority has vouched for its own.

**Fix.** The second case has its own message.

**Test.** `LimitedKeyAtTheGate.ACoordinatorThatKnowsNoKeysYetDoesNotBlameItsFile`.
