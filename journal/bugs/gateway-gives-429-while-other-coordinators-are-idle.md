# A gateway gave 429 while two coordinators were idle

Rank 3, fixed.

**Found by** a model that tested the clients and the gateway.

**Seen.** Requests that were queued at one coordinator were refused after 10 s, though the others had been idle for 8 s.

**Cause.** It tried another only after a refusal within a second.

**Fix.** It then tries the others, where the time already spent leaves a wait of a second. The first fix skipped those that it had been at before the wait, and the finder's script still lost a request.

**Cost.** A real 429 comes a second later for each other coordinator.

**Test.** `GatewayTest.TriesTheOthersAfterALongWaitForRoom`.
