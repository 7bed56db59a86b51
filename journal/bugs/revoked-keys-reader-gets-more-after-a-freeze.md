# A revoked key's reader got later tokens when its coordinator woke

Rank 2, fixed.

**Found by** an independent tester, a model.

**Showed** A frozen coordinator was thawed 8 s after a revocation, and sent about 550 tokens before the 401.

**Cause** Only new requests needed a majority's word on the keys. A reader waited only for the word that its stream was kept,
which came first.

**Fix** A reader's lease also needs that word on the keys, from at most 2 s ago, with the facts applied and the key not revoked.
It is checked whenever tokens come, and before a doubt or pause is lifted.

**Cost** Two atomic loads for each message of tokens. Answers pause while nobody vouches for keys, and get a resumable `stalled`
after `stall_timeout_s`. So the promise that answers under way go on is withdrawn.

**Test** `KeyFacts.AnOpenReaderGetsTokensOnlyWhileItsKeyIsVouchedFor`.
