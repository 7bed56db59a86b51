# A reader that had been paused got more tokens long after their erasure

Rank 3, fixed.

**Found by** the simulator, in 1 of 14,000 seeds, once it ran the API lanes. It was not tried on real processes.

**Seen.** A gateway's client stalled, its stream ended and was erased, and no majority answered. The gateway paused the connection, as it should. Then the client took what had been
in flight, and the rest of the answer was worded, 2.06 s after the erasure.

**Cause.** A pause only stopped the connection's writes. Up to a turn's events, 32 KiB, could still be put in its buffer, and a cut-off lets small leftovers go.

**Fix.** Nothing is worded while a reader is paused, as was already so after a freeze.

The code showed a second way: a choice of a list that waited for its turn could not be paused at all, since that would have held up the other choices. Now it only words nothing.

**Tests.** `ApiLists.AChoiceThatWaitedForItsTurnIsSentOnlyIfItsStreamIsStillKept`, and `ApiBounds.NothingIsWordedForAReaderThatIsPaused`.
