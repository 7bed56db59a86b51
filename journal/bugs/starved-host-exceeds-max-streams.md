# On a starved host a key gets more streams than its limit

Rank 3, open.

**Found by** a model that ran the cluster tests with six clusters on three cores. `test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails` failed.

**How it shows.** In two groups with a gateway, a key with `--max-streams 3` holds one stream. A coordinator is killed, and the key asks at every other node at once.
With eight such clusters on three cores, 4 to 6 requests in all got 200, in 10 of 12 runs, and in 8 of 8 with 0.13.0. Three runs without that load kept the limit.

**Cause.** Not traced, and no fix was tried. One guess is that a lane takes a counter that is a second late for silent, and goes on without its consent, as in a
[split network](limits-are-counted-in-memory.md). A counter with no free slot uses half of that second to wait for a recount. Another is that a stream failed after
its 200, and so freed its slot. Waiting 4 s for the counters to warm up did not help.

**Test.** `test_a_limit_holds_on_a_starved_host` has these steps and is expected to fail, but not strictly: it passed three times of three without the other clusters.
