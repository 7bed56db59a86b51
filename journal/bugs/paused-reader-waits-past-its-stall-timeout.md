# A paused reader waits for longer than `stall_timeout_s` for its error

Rank 3, open.

**Found by** a tester that checked a record of requests, a model.

**Seen.** A client reads at a coordinator whose links then take 0.9 s each way. Its tokens stop, and `stalled` comes 38 s after the last one, not 30. Keep-alives do come, and the error is resumable.

**Cause,** by reading. While a `Lease` holds a reader back, it times the stall from the start of that pause, and a later pause begins the wait afresh.

**A fix, not tried.** Time every stall from the last token or `: computing` that was written to the client.

**Test.** `LeaseTerm.APausedReaderShouldGetItsErrorAStallTimeoutAfterItsLastToken` is expected to fail.
