# Usage counts can be missed, doubled or lost

Rank 3, open.

This is a known limit, which docs/usage.md states. A coordinator that is killed loses up to 5 s of counts, and a stream that
moves can have 64 tokens missed or counted twice.

**Cause.** Each driver counts in memory, and writes a file of its own every 5 s.

**Why it is open.** Exact counts would have to be saved with each record's ending, and summed before the record expires,
which is a new replicated table.

**Tried.** Writing the file 0.1 ms after any change, with a sync on the disk that saves tokens. On a busy machine the test
still failed 20 times of 30, since the client has its answer before the file is written, so that was undone. Holding the
answer until then would let a slow disk stall streams that a majority has saved, and would not count the tokens of a
stream whose driver dies.

**Test.** `test_usage_survives_a_crash`, which is expected to fail.
