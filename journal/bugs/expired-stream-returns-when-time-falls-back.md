# An expired stream came back when the group's time fell back

Rank 1, fixed.

**Found in** a check by a model. After a stream's 404, a coordinator whose clock was 25 s slow took another's place in the majority, and the stream could be read for those 25 s. No release had this.

**Cause.** An expiry's erasure counted only while the majority's slowest clock was past the expiry.

**Fix.** It also counts once the majority's fastest clock is. Any two majorities share a clock, so that time does not fall back. Only a record that some member has already expired is affected.

The first idea was to let such an erasure count whatever the time. That would again let one wrong member delete streams everywhere.

**Test.** `DoubtedTime.AnExpiredStreamStaysGoneWhenTheTimeFallsBack`. `Erasing.HoldsEvenIfTheMemberAskedThinksThatItHasExpired` needs a member that has not yet obeyed an expiry, so its clocks now differ by more than `max_clock_skew_s`.
