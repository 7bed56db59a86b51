# When every live holder of a span lagged, no stream got another token

Rank 2, partly fixed.

Found by a tester (a model). The released 0.8.0 has it too.

**How it showed.** The links of both holders of one span were delayed by 0.9 s each way, or those of one while the other was dead. Every stream
ended as `stalled`, while `/status` said that the cluster was serving. No token was lost. Delaying all four workers only slowed the streams.

**Cause.** A hub's waits followed averages over all runners, in which the quick ones hid the slow ones. So it gave up each batch as lost before it
could return. Two slow holders also fell silent by turns, and each batch was handed from one to the other. The engine's simulated cluster
confirmed both: mending only the first stopped the losses, but with two holders there were still 72 hand-overs and no steady tokens in a minute.

**Fix.** A runner lags if its latest answer to a check took over 200 ms. The wait for a lost batch then follows the lags on its route, and the runner is
silent only after twice its lag. It is checked ten times a second, and loses its streams once another holder is usually four times as quick.
With 0.9 s of delay, streams now get a token for each round trip.

**What failed.** With only the longer waits, streams stayed on a slow holder after the other had recovered. Leaving it on a single quick answer of
the other made runs with random delays of up to 1 s on all links 30% slower.

**Still open.** With 1.3 s each way, simulated streams go on but pause for up to 10 s. With 2.5 s they still stall. The likely cause, read but not traced, is that a search
for a stream's caches waits only 2 s for answers (`kLocateLimit`). No cure was tried, since every failover depends on that limit. `mixed` and `per-layer` were not tried.

**Cost.** Just after a lag or a network outage, a tester saw a frozen worker noticed in up to 1.2 s, against 0.25 s before. No behaviour changes while checks are answered within 200 ms. If a lagging runner freezes or loses a batch, that is noticed later. The mean time
of 30 simulated runs stayed the same to the microsecond with delays of 0.15 and 6 ms. It fell by 1 to 12% with steady or random delays of 0.15 to 1 s on all links.

**Tests.** `SlowWorkers.StreamsGoOnWhileEveryLiveHolderOfASpanLags` and `StreamsLeaveAHolderThatStillLagsOnceTheOtherIsQuickAgain`.
`StreamsShouldGoOnWhileEveryHolderOfASpanLagsBySeconds` is expected to fail.
