# One Idempotency-Key with two prompts could crash a worker

Rank 1, fixed.

**Found by** a model that read the engine to give it assertions. 0.13.1 has the same code. It was shown on one runner's cache table, and not on real processes.

**Cause.** A runner keeps one promise of room for each stream id, and two requests with one key have one id. If the first had reserved room for a short prompt and the second had a longer prefix in the cache,
the runner held that prefix through the first one's list of blocks, and read past its end. The window is the time between the first request's reservation and its first step.

**Fix.** A runner offers a prefix only if the promise has those very blocks. `BlockLease::hold_windows` checks its bound.

**Test.** `CacheMemory.NoPrefixIsHeldInTheRoomOfARequestWithAnotherPrompt`. Without the fix it breaks that check.
