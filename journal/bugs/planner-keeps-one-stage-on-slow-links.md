# The planner kept one stage for a few streams on slow links

Rank 3, fixed.

**Found by** a review of changed tests, by a model.

**Showed** For `full` on 15 workers with round trips of 2.2 ms and 32 streams, `plan` chose `mixed` in one stage. It predicted 54 tokens/s there against 139 in `spans`.
[Such machines](../experts-in-step.md) made a half to a quarter of `spans`' rate in one stage. 0.13.1 chose `spans`.

**Cause.** The planner chose by the p99 gap alone, and in `spans` every prompt holds its streams up.

**Fix.** It [leaves out cuts](../planning-the-round.md#the-choice) that make under two thirds of the best rate. Preflight's advice follows the same rule.

**Test.** `test_a_few_streams_on_slow_links_get_spans`, and `Planner.AnEvenGapIsNotWorthMostOfTheRate`.
