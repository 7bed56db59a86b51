# A batch refused a body that was nested as deeply as the API allows

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**Cause.** The line around the body counted as a level.

**Fix.** A line may have one more.

**Test.** `test_a_body_may_nest_as_deeply_as_the_api_allows` in `tests/cluster/steady_pace/test_batch_streams.py`.
