# Each stream that moved made a team in step wait longer for the next

Rank 3, fixed before a release.

**Found by** a model that killed workers under 24 streams, with 12 layers of large experts in one stage and `smoothing_s = 0`.

**How it showed.** The pause at the kill was as long as 0.13.1's. But long after it, while streams were being shared out again, single rounds of all streams took 1.6 times as long.
With round trips of 20 ms, that was about 490 ms instead of 300. No answer was wrong.

**Cause.** Between two rounds a runner waits for the streams that have gone to their hubs, for as long as that usually takes and for at most eight layers. A wait in vain counted as a sample, so that too short a wait would grow.
Since runners draw their own tokens, nearly the only streams that go to a hub are those that move, and they never come back. So nearly every sample was a wait in vain, and the wait grew to its bound.

**Fix.** A wait in vain counts only once one of its streams has come after all. The longest such rounds of three kills then took 350 to 390 ms, where they had taken 430 to 550. The host was busy, and each program ran once.

**A wrong guess.** At first the kill itself seemed to pause streams for 1.8 rounds, against 0.13.1's 1.1. That was measured through smoothing. Without it, the longest of 12 pauses was 2.5 rounds against 2.4 after a kill, and 2.9 against 3.0 after a freeze.

**Test.** `MicroBatches.StreamsThatMoveAwayDoNotLengthenTheWaitForTheNext`.
