# Short stops of all workers in step add up

Rank 3, open.

**Shows** when every worker stops for 20 ms in 1% of its layers, as on shared hosts. The aims are a median gap of 1.6 times the healthy one, and a p99 of 3.5.
Two runs of seven workers on a Zen 5 gave 1.7 and 3.2, and 2.5 and 6.1. Three simulated seeds give medians of 1.64 to 1.78.

**Cause.** The team leaves a stopped runner behind after 10 ms, but gives that time back while the runner's streams catch up. Not waiting would cost those streams a whole round.

**Fix.** None. [Four other rules](../bad-peers-in-step.md#hiccups-no-gain) gave no better median.

**Test.** `Hiccups.InOneLayerOfAHundredCostLessThanWaitingThemOut` expects the failure, on simulated time.
