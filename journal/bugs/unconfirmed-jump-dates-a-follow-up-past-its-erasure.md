# A jump of one coordinator's clocks dated a follow-up past its source's erasure

Rank 1, fixed.

**Found by** the simulator, in seed 900009558 with long faults. It was not run on real processes.

**Seen.** Both clocks of one coordinator jumped by 10,000 s while its peers were down. One peer started, and the first then saved a follow-up of a stream that had been erased with its follow-ups.

**Cause.** To a member, such a jump looks like a pause. It destroyed nothing by that time until a peer had confirmed it, but it did date requests by it. The follow-up was dated after the end of the erasure.

**Fix.** The time is unknown while it is further ahead of the confirmed time than the allowed skew and a second. Such a member admits nothing.

**Cost.** After a real pause of that length, a coordinator needs one peer that remembers the time or has a right clock.

**Test.** `DoubtedTime.AJumpThatNoPeerConfirmsDatesNoRequest`.
