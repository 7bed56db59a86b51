# A retry was refused while its first attempt was about to be saved

Rank 3, fixed.

**Found by** a tester of the fixes, a model, by reading. No release had it.

**Cause.** After a switch, the new model may refuse a request that the old one took. Such a retry only looks for its stream. If there was none yet it got that 400, although a group had told it of another attempt's claim.

**Fix.** It waits for the claim as any other attempt does.

**Cost.** If that attempt is never saved, the 400 comes when its claim lapses, after at most `queue_timeout_s` plus 18 s.

**Test.** `RelayTest.ARequestThatOnlyJoinsWaitsForAnAttemptThatIsAboutToBeSaved`.
