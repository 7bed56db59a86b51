# On a starved host a key gets more streams than its limit

Rank 3, a limit.

**Found by** a model that ran the cluster tests with six clusters on three cores. `test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails` failed.

**How it shows.** In two groups with a gateway, a key with `--max-streams 3` holds one stream. A coordinator is killed, and the key asks at every other node at once.
With eight such clusters on three cores, 4 to 6 requests in all got 200, in 10 of 12 runs, and in 8 of 8 with 0.13.0. Three runs without that load kept the limit.

**Cause.** An API lane dials its counters at its first limited request, and the dial counted against their second to answer. In traces a message over an open link took
10 to 50 ms, but the first took 0.3 to 3 s, while every lane shook hands at once. So lanes took live counters for silent, and went on without their consent, as in a
[split network](limits-are-counted-in-memory.md). The guess that a stream had failed after its 200 was wrong. Giving the dialling thread short turns did not help.

**Fix.** A counter that the table shows as serving is not silent until a second after the lane last lacked a link to it. A request waits so for 3 s at most.
With four clusters on four cores, the test had exceeded the limit in 2 runs of 8, and then did in none of 16. With six, it did in 1 of 42.

**Cost.** A lane's first request waits for a counter that has just frozen or been cut off until the table shows that, or 3 s, instead of 1 s.

**What is left.** A dial of over 3 s, or an answer of over 1 s, still looks like a split. Only a longer wait for every frozen counter would tell them apart.

**Tests.** `KeyLimitsTest.ACounterThatServesIsNotPassedOverWhileItsLinkIsMade`. `TheSlotOfALaneThatIsHeardTooLateIsGivenAwayAndThenCountsAgain` asserts the default, which is to serve.
It replaced a test on real processes, which could neither be sure to fail nor to pass.
