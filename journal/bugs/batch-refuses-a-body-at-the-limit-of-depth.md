# A batch refuses a body that is nested as deeply as the API allows

Rank 3, open.

**Found by** a tester of clients and connectors, a model.

**How it shows.** A body of 32 levels stops the command before anything is sent, with the line's number and the reason.

**Cause.** The line around the body counts as a level.

**Tried.** Allowing a line one more. The body is then read as a template's value, to keep its order and its long integers, and that reader has
the same limit. It would have to be read apart from its line.

**Test.** `test_a_body_may_nest_as_deeply_as_the_api_allows` in `tests/cluster/steady_pace/test_batch_streams.py`, expected to fail.
