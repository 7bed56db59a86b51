# The planner keeps one stage for a few streams on slow links

Rank 3, open.

**Found by** a review of changed tests, by a model.

**Showed** For `full` on 15 workers with round trips of 2.2 ms and 32 streams, `plan` chooses `mixed` in one stage. It predicts 54 tokens/s there against 139 in `spans`, and p99 gaps of 724 and 1,406 ms.
[Such machines](../experts-in-step.md) made a half to a quarter of `spans`' rate in one stage. The better p99 gap has not been measured. 0.13.1 chose `spans`.

**Cause.** The planner [chooses by the p99 gap alone](../planning-the-round.md), and in `spans` every prompt holds its streams up. Weighing in the mean gap also chose `spans` on `wire`, where it is five times worse.

**Until then.** `plan` prints both predictions, and `--layout spans` chooses the other.

**Test.** `test_a_few_streams_on_slow_links_get_spans` is an expected failure.
