# A busy host has its workers taken for dead

Rank 2, partly fixed.

A model found it while tracing [pauses on busy hosts](known-16-long-pauses-on-busy-hosts.md). Beside 36 busy loops on three cores, no request was served for 72 s.

**Cause.** A process that is held up for `silence_timeout_s` cannot be told from a dead one.

With every worker stopped for 1 to 3 s between runs of 0.1 s, all 69 requests of 42 s got 503. With `silence_timeout_s = 10` none did, so the verdict alone was the harm.

**Fix.** A worker that has twice come back from such a silence is known to be busy for the next 30 s. It gets three times its longest silence, up to 10 s, unless each of its parts has a live holder that is not busy.
That run now serves all its requests. Waiting only for a part's last holder turned the 503s into `stalled`.

**What remains.** The first two silences still count as deaths. Until a worker has come back, its silence is the same as a dead one's, so waiting longer would break the promised 503 after 3 s for a lost layer;
`silence_timeout_s` sets that trade. And by reading, `CoverageWatch` gives a part up after half a second, so a new request can still get 503, as one did with 200 workers on three busy cores.

**Cost.** If such a worker freezes for good, new requests get their 503 up to 9 s later. That is less than 0.12.0 promised, but until the wait is over a busy worker and a frozen one look alike.
`Liveness.ABusyHolderThatFreezesForGoodShouldBeDownAfterTheUsualSilence` expects the failure.

**Test.** `Liveness.APartsLastHolderIsWaitedForWhileItsHostIsBusy`, which also shows the first two verdicts. Expected to fail: `BusyHost.AWorkersFirstHoldUpShouldNotCountAsItsDeath`.
