# Answers under way pause while no majority vouches for the keys

Rank 3, open.

**Found by** a model that compared the manual with 0.12.0's promises, by which they went on. They now get a resumable `stalled` after `stall_timeout_s`.

**Cause.** [A revoked key's reader got later tokens](revoked-keys-reader-gets-more-after-a-freeze.md), so a reader's lease now needs that word.

**Why it stays.** 0.12.0 also promised that a confirmed revocation ends a key's answers at every node. A node that has no majority's word sees the same whether or not one has confirmed a revocation, so it can keep only one of the two. A pause loses nothing.

**Test.** `KeyFacts.AnAnswerUnderWayShouldGoOnWhileNobodyVouches` expects the failure.
