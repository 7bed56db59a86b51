# A keyed request that a draining coordinator refused waited 28 s at the next one

Rank 3, fixed.

**Found by** a tester of upgrades, a model, on real processes, for 3 of 16 keys in the middle of an upgrade. Clients of a gateway did not meet it.

**Cause.** The draining coordinator claimed the key in another group, then refused the request, and left the claim to lapse. A retry that gave the key another id had to wait for that.

**Fix.** Every request that ends surely unsaved [withdraws its claim](keyed-requests-get-503-in-a-roll.md), and a draining coordinator still takes withdrawals. That replaces 0.13.0's special case, in which a draining coordinator only looked.
0.12.0 left such claims, but no longer serves beside this release.

**Tests.** `RelayTest.ADrainingCoordinatorLeavesNoClaimOnAKeyThatItCannotSave` and `test_a_retry_need_not_wait_for_the_last_releases_drain`.
