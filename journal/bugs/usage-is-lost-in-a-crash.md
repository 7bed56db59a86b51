# Usage counts could be missed, doubled or lost

Rank 3, fixed.

A coordinator that was killed lost up to 5 s of counts, and one that lost its disk lost them all, with no warning. A stream that
moved could have 64 tokens missed or counted twice.

**Cause.** Each driver counted in memory, and wrote a file of its own every 5 s.

**Tried.** Writing the file 0.1 ms after any change, with a sync on the disk that saves tokens. On a busy machine the test
still failed 20 times of 30, since the client has its answer before the file is written, so that was undone. Holding the
answer until then would let a slow disk stall streams that a majority has saved, and would not count the tokens of a
stream whose driver dies.

**Fix.** [Usage follows from the records](../exact-usage.md), and is kept in the replicated [ledger](../ledger.md).

**Tests.** `test_usage_survives_a_crash`, `tests/cluster/access/test_usage_faults.py`, `Usages.*` and `RandomUsage.*`.
