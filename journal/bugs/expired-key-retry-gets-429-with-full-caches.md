# With full caches, the keyed retry of an expired stream got 429 instead of 404

Rank 3, fixed.

A check by a model found that [the fix for erased streams](erased-key-retry-gets-429-with-full-caches.md) left out
expired ones. The retry waited 10 s for cache room that it could never use.

A request now skips that wait whenever an erasure of any cause would keep it out.

Test: `StreamServiceTest.ARetryOfAnExpiredRequestNeedsNoCacheRoomToBeToldSo`.
