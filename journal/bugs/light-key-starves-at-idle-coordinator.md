# With full caches, a key that ran nothing got 429 at an idle coordinator

Rank 3, fixed.

A check by a model found it, with two batch keys that kept the caches full through another coordinator. The fix of
[the order of waiting requests](later-requests-overtake-one-waiting-for-room.md) caused it, and it was never released.

**Cause.** A key goes first if it runs less than its share of its coordinator's streams. At an idle one that share is 0.

**Fix.** A key that runs nothing there goes ahead of all others. Ranking it with those below their share was not enough: one of the two
batch keys always is, and had ten seconds of older requests waiting.

**Cost.** None. Shares are still each coordinator's own, so a key that is alone at one goes first only with its first stream.

**Test.** `RoomRequests.AnOwnersTurnsKeepTheirOrderAsItsStreamsEndAndALightOwnerGoesFirst`.
