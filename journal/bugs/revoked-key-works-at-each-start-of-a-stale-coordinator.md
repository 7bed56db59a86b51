# A revoked key worked for a moment at each start of a coordinator with an old keys file

Rank 3, fixed.

**Found by** the tester of the operator's tools, a model. Both peers knew of the revocation, yet a client that retried in a tight loop got one request through, which erased another user's streams.

**Cause.** The API checked keys before any peer had told it of revocations.

**Fix.** A coordinator with keys accepts its first client once every peer of its group has told it, or after 2 s. Requests through a gateway are checked by both. A peer that is [out of reach for longer](known-10-keys-files-differ-unseen.md) is not waited for.

**Cost.** A start takes 2 s while a peer is away.

**Test.** `test_a_key_that_was_revoked_while_a_coordinator_was_down_does_not_work_as_it_starts`.
