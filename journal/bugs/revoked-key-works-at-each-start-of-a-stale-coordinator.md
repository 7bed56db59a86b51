# A revoked key worked for a moment at each start of a coordinator with an old keys file

Rank 3, fixed.

**Found in** a check by a model. Both peers knew of the revocation, yet a client that retried in a tight loop got one request through, which erased another user's streams.

**Cause.** The API checked keys before any peer had told it of revocations.

**Fix.** At first a coordinator kept its port closed for up to 2 s, until its peers had told it. Now a request waits until [a majority has vouched](../keys-as-cluster-state.md) for the node's keys.

**Cost.** A round trip after a start.

**Test.** `test_a_key_that_was_revoked_while_a_coordinator_was_down_does_not_work_as_it_starts`.
