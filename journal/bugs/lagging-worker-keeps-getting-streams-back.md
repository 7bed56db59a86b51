# A worker with lagging links kept getting streams back

Rank 3, partly fixed.

Found by a tester (a model). The released 0.7.0 and 0.8.0 have it too.

**How it showed.** All links of one worker in four were delayed by 0.3 to 2.5 s each way. For as long as that lasted, 18 to 20 of 24 streams
spent a third to half of their time in pauses of over a second. Cutting the worker off altogether paused none.

**Cause.** A hub checks a silent runner every 100 ms, and took any answer as proof of health, however old its question. So the runner got its
tracks back, fell silent, and got them back again. The engine's simulated cluster confirmed it: batches kept going to that runner.

**Fix.** An answer carries the time of its check. A silent runner stays silent if its answer took over 200 ms, and each of its spans has another
holder that was asked no earlier and answered in under a quarter of that time. Such an answer does not count toward the usual round trip. If the quicker
holders stop answering, the slow one is used again. With 0.3 or 0.9 s of delay in `spans`, the tester's script now shows no pause and no loss of pace.

**Still open.** In `mixed` the worker runs no more steps, but runners choose their expert holders by other rules, which this leaves alone. With 0.3 s of delay,
7 of 24 streams still paused for up to 1.5 s (before: 20, for up to 3.8 s), at about half of the usual pace. That the expert calls cause this was read, not traced,
and no cure was tried, since every layer of every step makes that choice. Round trips under 200 ms are also treated as before.

**Cost.** Eight bytes in a check and in its answer. While a runner lags, each hub checks the quicker ones ten times a second, and the laggard's cache room is used
as little as a silent runner's. Simulated runs with the same steady delay on all links, from 0.15 ms to 0.9 s, have the same trace with the rule on and off. With
random delays of up to 0.3 and 1 s on all links, the mean time of 200 runs went from 5.50 to 5.50 s and from 18.2 to 18.5 s.

**Tests.** `SlowWorkers.OneWhoseLinksLagGetsNoStreamsBackUntilTheyAreQuickAgain`. `OneWhoseLinksLagTakesOverWhenTheQuickHolderFreezes` guards against
shunning it for good. `OneWhoseLinksLagShouldHoldUpNoStreamWithItsExperts` is expected to fail.
