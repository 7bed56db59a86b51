# A restore dropped the charge of an unfinished stream whose key was used again

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. 0.13.0 has it too.

**How it showed.** A reader left a keyed stream after 300 tokens. A backup was taken, and every disk was lost. The emptied group served that `Idempotency-Key` again, for 7 tokens, and a restore ran after the first stream's expiry.
Usage then had one request and 7 tokens.

**Cause.** The merge left out a copy that had expired, had been erased before its retry, or was another answer, and wrote no charge for it. An unfinished stream has no row in its backup's ledger.

**Fix.** The merge charges each copy that it leaves out, as a running member does.

**The rest.** If the retry began before the first stream's expiry, the ledger took both for one stream, and the retry's ending replaced the longer count.
An ending now [replaces only rows of its own era](../longest-copy.md#two-courses-of-one-stream), and an emptied group has a new one. A receipt says how many tokens it stands for.

**Tests.** `UsageOfAnEmptiedGroup.AStreamCountsThoughItsKeyWasUsedAgainAfterItExpired`, `AStreamCountsThoughItsKeyWasUsedAgainAfterItWasErased` and `AShorterRetryThatEndedDoesNotHideAnExpiredStreamsTokens`.
`AnyCourses` checks the whole kind.
