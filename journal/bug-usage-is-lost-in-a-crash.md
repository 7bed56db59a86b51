# Usage counts can be missed, doubled or lost

Rank 3, open.

This is a known limit, which docs/usage.md states. A coordinator that is killed loses up to 5 s of counts, and a stream that
moves can have 64 tokens missed or counted twice.

**Cause.** Each driver counts in memory, and writes a file of its own every 5 s.

**Why it is open.** Exact counts would have to be saved with each record's ending, and summed before the record expires,
which is a new replicated table. No attempt was made.

**Test.** `test_usage_survives_a_crash`, which is expected to fail.
