# A `store: false` batch that 0.12.0 began was charged twice after the upgrade

Rank 1, fixed.

**Found by** a tester of upgrades, a model, on real processes.

**How it showed.** 20 lines were charged as 40 requests. No release had it.

**Cause.** [An earlier fix](batch-with-store-false-is-charged-twice.md) left `store` out of the body, and another body is another stream.

**Fix.** The body is as 0.12.0 sent it. The command adds `?store=true`, which the server applies after it has taken the body's digest. We
did not try to tell from the output which release began it, since an empty file could be either's.

**Cost.** One more parameter. A node of 0.12.0 ignores it, so a stream that begins there expires 60 s after it ends, as before.

**Test.** `test_it_joins_the_streams_that_the_last_release_began` in `tests/cluster/steady_pace/test_batch_streams.py`.
