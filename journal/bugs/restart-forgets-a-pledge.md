# A restart forgot a pledge, and a late denial dropped an acknowledged request

Rank 1, fixed.

**Found by** a simulator seed, whose recovery drill lost an acknowledged request. An independent tester, a model, then showed it on real processes in every run: a keyed background request got 200, and later 404.

**Cause.** A 404 for an unknown id needs a denial. A majority first pledges to keep that record out, and then saves an erasure. The pledge was kept for 6 s, in memory. If the one that saved the denial died before it spread,
a request that was sent earlier could be acknowledged once the other had restarted. The new test showed that no restart is needed: waiting 6 s does it too. When the first returned, its denial dropped the request.

**Fix.** A pledge is saved before it is answered, and lasts as long as the denial would. A denial now takes part in the vote between attempts, as a ballot at its own time.
A member that takes a copy despite a pledge promises that ballot, so the request is acknowledged only by a higher one, and a denial spares a copy that a higher one has accepted.
A member confirms a denial only while it has kept every copy out since its pledge, and the pledge of a member that has started again is asked for anew, in case its disk went too.

| Not built | Why |
|---|---|
| Keep the copy out for the pledge's whole life | A pledge of a denial that failed would keep an acknowledged request off that disk for hours |
| Spare every copy that any vote has accepted | A random id takes no vote, and an acceptance by one member could then undo a later 404 |

A wiped disk forgets its pledges, but it has no vote on a request from before its start until it has merged from every peer, and so has any denial.

**Cost.** One more guarded commit before such a 404. A request that meets an old pledge waits for a vote, about 0.2 s. The fix holds once the pledger runs this release.

**Tests.** `HalfADenial.*` stops the denial at 40 moments, and `Erasing.ADenialSparesARequestThatWasAcknowledgedAfterItsPledgerRestarted` no longer expects a failure.
