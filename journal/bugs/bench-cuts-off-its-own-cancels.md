# `moehub bench` cut off its own last cancels

Rank 3, fixed.

**Seen.** In [a run on 64 machines](../sixteen-machines.md#wider-groups), about 40 of 400 streams went on after the measured time. With `--history` the tool then read them to their ends, which would have taken over half an hour.
Without it they would have loaded the cluster during whatever was measured next.

**Cause.** A run ends in two steps: a shared time says stop, and then each thread hangs up on all its connections. A client that was reading between the two saw the time, and had begun its cancel when the hang-up closed that too.
Large models deliver a round's tokens in one burst, so dozens of clients can be in that window. That run's history was not written, so this is the cause that reproduces it, not one that was observed there.

**Fix.** A cancel that the tool itself hung up on is sent again. That also covers one that was on its way to a frozen coordinator.

**Test.** `test_a_run_that_ends_while_clients_read_cancels_every_stream` in `tests/cluster/operator_tools/test_bench.py`. It failed three times of three without the fix.
