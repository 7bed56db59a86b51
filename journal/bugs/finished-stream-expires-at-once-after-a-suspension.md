# A stream expired as it finished, at a coordinator that had been suspended

Rank 1, fixed.

**Found by** the simulator, in seed 900009423 with long faults. A tester, a model, then showed the same symptom on real processes, from another cause.

**Seen.** A coordinator was suspended for 70 s while it synced the last tokens of a stream with `store: false`. After the waking the first resume got 404, and the rest of the answer was lost.

**Cause.** A member carries the group's time forward by its monotonic clock. It kept that as known until it heard a peer, and dated the ending 70 s early.

In the seed every clock had stood still for 38 s. Heartbeats that lay in the socket moved the member's memory on by 10 s, which left it within the allowed skew of the truth.
Its peers had restarted, and took that memory over their own right clocks. So they dated an ending 28 s early.

**Fix.** The time is unknown as soon as the wall clock has gained a second, and endings are dated by the later of the two. Only readings that were asked for [after the waking](../sleeping-nodes.md) make it known again.
And a clock that is later than a memory, by no more than the skew, now outweighs it.

**Tests.** `DoubtedTime.AMemberThatWakesNeverGoesByItsOldTime` and `AMemoryThatIsALittleBehindGivesWayToALaterClock`. The simulator puts the wall clock right at half of its wakings, and checks the time at once.
