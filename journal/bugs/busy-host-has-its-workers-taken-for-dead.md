# A busy host has its workers taken for dead

Rank 2, fixed.

A model found it while tracing [pauses on busy hosts](known-16-long-pauses-on-busy-hosts.md). Beside 36 busy loops on three cores, no request was served for 72 s.

**Cause.** A process that is held up for `silence_timeout_s` cannot be told from a dead one.

With every worker stopped for 1 to 3 s between runs of 0.1 s, all 69 requests of 42 s got 503. With `silence_timeout_s = 10` none did, so the verdict alone was the harm.

**Fix.** A worker that has twice come back from such a silence is known to be busy for the next 30 s. While it is a part's last holder it gets three times its longest silence, up to 10 s.
Other holders are lost as quickly as before, so no failover is slower.

**Cost.** If such a worker freezes for good, new requests get their 503 up to 9 s later. The first two silences still count as deaths.

**Test.** `Liveness.APartsLastHolderIsWaitedForWhileItsHostIsBusy`.
