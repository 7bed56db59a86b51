# `moehub batch` took a failed or cancelled response for an answer

Rank 1, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** A batch of `/v1/responses` stayed stopped past `deadline_s`. All 20 requests under way were then written as 200 with a
third of their tokens, and the command exited with 0.

**Cause.** A Response object tells its ending itself, with HTTP status 200. The command read only the HTTP status.

**Fix.** It turns such an object into the error that a completion would get, and goes on from that. A line of this kind that 0.12.0 wrote
counts as refused.

**Cost.** The command parses each answer once more.

**Test.** `test_a_cancel_is_an_error_in_every_api` and the tests of a missed deadline in `tests/cluster/steady_pace/test_batch_streams.py`.
