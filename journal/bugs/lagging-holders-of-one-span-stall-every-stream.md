# When every live holder of a span lagged, no stream got another token

Rank 2, fixed.

Found in a check by a model. The released 0.8.0 has it too.

**How it showed.** The links of both holders of one span were delayed by 0.9 s each way, or those of one while the other was dead. Every stream
ended as `stalled`, while `/status` said that the cluster was serving. No token was lost. Delaying all four workers only slowed the streams.

**Cause.** A hub's waits followed averages over all runners, in which the quick ones hid the slow ones. So it gave up each batch as lost before it
could return. Two slow holders also fell silent by turns, and each batch was handed from one to the other. The engine's simulated cluster
confirmed both: mending only the first stopped the losses, but with two holders there were still 72 hand-overs and no steady tokens in a minute.

A second cause showed from 1.3 s each way: a search for a stream's caches waited only 2 s for its answers, and then asked anew, which made the late ones stale.

**Fix.** The waits follow each link's [measured delay](../measured-delay.md). The wait for a lost batch adds up the delays on its route, a runner is silent only after twice its delay,
and a batch leaves a silent runner only after twice its mirror's. A search waits 2 s beyond the delay of the slowest span's holder. With 0.9 or 2.5 s each way, streams get a token for each round trip.

**What failed.** With only the longer waits, streams stayed on a slow holder after the other had recovered. Leaving it on a single quick answer of
the other made runs with random delays of up to 1 s on all links 30% slower.

**Cost.** If a lagging runner freezes or loses a batch, that is noticed later.

**Tests.** `SlowWorkers.StreamsGoOnWhileEveryHolderOfASpanLagsBySeconds` failed before. Also `StreamsGoOnWhileEveryLiveHolderOfASpanLags` and `StreamsLeaveAHolderThatStillLagsOnceTheOtherIsQuickAgain`.
