# A keyed request that a draining coordinator refused waited 28 s at the next one

Rank 3, partly fixed.

**Found by** a tester of upgrades, a model, on real processes, for 3 of 16 keys in the middle of an upgrade. Clients of a gateway did not meet it.

**Cause.** The draining coordinator claimed the key in another group, then refused the request, and left the claim to lapse. A retry that gave the key another id had to wait for that.

**Fix.** A draining coordinator whose own group must be searched too cannot save the request, so it only looks, and claims nothing. That costs nothing.

**Still open.** 0.12.0 goes on leaving such claims while it drains. Its claim looks just like one whose request is being saved, so ignoring it could give the key two streams.

**Tests.** `RelayTest.ADrainingCoordinatorClaimsNoKeyThatItCannotSave`; `test_a_retry_need_not_wait_for_the_last_releases_drain` is expected to fail.
