# A batch went back to a spent key, and got another answer and another charge

Rank 1, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** A request's second stream answered. Once the first had expired, deleting the line began a third.

**Cause.** The step to the next key was kept only in memory. The next run sent the first key again, which the cluster had forgotten.

**Fix.** The step is synced to `OUT.spent` before the next key is sent.

**Cost.** One synced write for each stream that fails or is erased.

**Test.** `test_a_request_keeps_its_second_stream_once_its_first_is_forgotten` in `tests/cluster/steady_pace/test_batch_streams.py`.
