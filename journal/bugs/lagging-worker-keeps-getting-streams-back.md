# A worker with lagging links kept getting streams back

Rank 3, fixed.

Found in a check by a model. The released 0.7.0 and 0.8.0 have it too.

**How it showed.** All links of one worker in four were delayed by 0.3 to 2.5 s each way. For as long as that lasted, 18 to 20 of 24 streams
spent a third to half of their time in pauses of over a second. Cutting the worker off altogether paused none.

**Cause.** A hub checks a silent runner every 100 ms, and took any answer as proof of health, however old its question. So the runner got its
tracks back, fell silent, and got them back again. The engine's simulated cluster confirmed it: batches kept going to that runner.

**First fix.** A silent runner stayed silent if its answer took over 200 ms and another holder's a quarter of that. It cured `spans`. But in `mixed`, 7 of 24 streams
still paused for up to 1.5 s, since runners chose expert holders by other rules, and lags under 200 ms were not noticed at all.

**Fix.** Hubs and runners now [measure each link's delay](../measured-delay.md), and give no steps or calls to a holder that is far slower than another. That replaced the first fix.

**Tests.** `SlowWorkers.OneWhoseLinksLagHoldsUpNoStreamWithItsExperts` failed before. `OneWhoseLinksLagGetsNoStreamsBackUntilTheyAreQuickAgain` and `LaggingLinks.*` cover every layout, and
`OneWhoseLinksLagTakesOverWhenTheQuickHolderFreezes` guards against shunning a worker for good.
