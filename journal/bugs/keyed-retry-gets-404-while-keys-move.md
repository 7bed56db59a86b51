# A keyed retry got 404 while keys moved to another group

Rank 2, fixed.

**Found by** the simulator with `--changing-groups`, in one seed of 300. It was not run on real processes.

**How it showed.** A keyed request had reached one cut-off coordinator when the keys went to another group. Its retry was told that the stream is expired or unknown. Nothing had been acknowledged.

**Cause.** One member's copy is enough for a search, so the retry gave up its own id and only read the first attempt's. That copy was then denied, and the lane took the 404 for an erasure's.

**Fix.** A 404 says whether the stream was never saved. The lane then takes its own id back and searches again, for up to `stall_timeout_s`. A coordinator of 0.13.0 does not say so, and its 404 stands.

**Tests.** `RelayTest.ARetryIsSavedItselfIfTheAttemptThatItFoundIsDenied`, `RelayTest.ARetryThatKeepsFindingADeniedAttemptMayBeSentAgain` and `GoneStreams.A404SaysWhetherTheKeyIsFree`.
