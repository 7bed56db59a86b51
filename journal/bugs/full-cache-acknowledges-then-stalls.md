# With full caches, a healthy cluster acknowledged requests and then reported a stall

Rank 2, fixed.

Found in a check by a model. Of 160 long requests to workers with room for 67, all got 200, and 92 then got `stalled`.

**Cause.** Cache room was sought only after the request had been saved, and admission held requests back only once 50 at
each coordinator were already waiting for it.

**Fix.** Before a request is saved, its hub reserves the room at two holders of every span, all or nothing. The runners
keep the count, so coordinators that admit at the same moment cannot promise the same bytes. Without room the request
waits unsaved, and gets 429 after `queue_timeout_s`, or at once if it could never fit. A keyed retry that waits looks for
its earlier attempt. Admitting by the workers' reported free room was rejected: a burst at three coordinators outruns
the reports.

**Cost.** One more round trip from the hub to the runners before the first token, and five new messages. Nothing for each
token. A cluster runs only as many streams as have room for two copies, where a burst used to get more by running without
mirrors.

**Tests.** `test_full_caches.py`, `FullCaches.*` and `StreamServiceTest.ARequestWithoutCacheRoomWaitsUnsavedAndIsThenTurnedAway`.
