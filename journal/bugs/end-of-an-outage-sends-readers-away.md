# The end of an outage could cut the streams that had waited it out

Rank 3, fixed.

**Found by** CI, in `test_an_outage_longer_than_the_lease_cuts_no_stream`. That run also filled its disk, which explained the
failures after it. This one came five minutes sooner. On 6 cores it showed in 7 of 140 runs.

**How it showed.** Two of three coordinators were frozen for 5 s. As they woke, a reader at the third got a resumable
`unavailable`, "no majority of coordinators can be reached", a tenth of a second before its coordinator served again.

**Cause.** A reader that had waited 3 s was sent away at the first sign that a peer could do better. Coordinators come out of an
outage one by one, and one that wakes first says that it is fit, as it was when it froze. The same held when lost workers came back
and a peer saw them first. The first guess, the key's lease, was wrong: the error's text named the coordinator's condition.

**Fix.** A peer must have been doing better for a second. New requests and a node's own relay already count 3 s from a steady state.

**Cost.** A coordinator that stays behind when an outage ends keeps its readers a second longer.

**Tests.** `AfterAnOutage.APeerThatRecoversAMomentSoonerTakesNoReader` failed in 6 of its 8 phases before the fix. The test that
found it is unchanged, and then passed 160 runs of 160.
