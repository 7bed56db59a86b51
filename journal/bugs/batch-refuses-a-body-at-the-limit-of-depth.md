# A batch refuses a body that is nested as deeply as the API allows

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model.

**How it showed.** A body of 32 levels stopped the command before anything was sent, with the line's number and the reason.

**Cause.** The line around the body counted as a level.

**Fix.** Neither of a line's two readers counts it. A first attempt had missed the second, which keeps the body's order and its long integers.

**Test.** `test_a_body_may_nest_as_deeply_as_the_api_allows` in `tests/cluster/steady_pace/test_batch_streams.py`.
