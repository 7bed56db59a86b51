# The example client did not resume after five minutes of `: computing`

Rank 3, fixed.

**Found by** an independent tester of clients, a model, who killed the coordinator 310 s into a prompt.

**Cause.** Only events renewed the client's patience, and the SDK hides comments. It also retried a stream's `deadline_exceeded`, which is final, as if it were a proxy's 504.

**Fix.** A failed try counts for at most 30 s, and `deadline_exceeded` is raised at once.

**Tests.** `test_example_client.py`.
