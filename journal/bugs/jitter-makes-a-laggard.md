# Jitter on all links alike can make a laggard of a sound holder

Rank 3, open.

**Found** when speculative decoding changed the traffic of a test that had passed with its one seed. It needs no guessing: when every simulated link went from 1 ms to
between 1 and 31 ms, 71 of 200 seeds marked a holder as lagging within 3 s. That moves its streams, and changes no answer.

**Likely cause.** A doubted link is probed every 10 ms, and messages on a link queue behind a slow one. So its eight samples are not independent.
In one trace they all lay near 19 ms for one holder, and near 6 ms for another.

**Test.** `JitteryLinks.MakeNoLaggard` expects the failure.
