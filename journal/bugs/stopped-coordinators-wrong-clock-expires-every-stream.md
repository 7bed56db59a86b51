# A stopped coordinator's wrong clock kept its vote, so one more jump expired every stream

Rank 1, fixed.

**Found in** a check by a model. One coordinator was stopped with its clock 3 h ahead. When a second clock later jumped for four seconds, every stream gave 404 for good.

**Cause.** A member used the last reading of every peer that it had ever greeted, however long that peer had been dead.

**Fix.** `GroupClock` counts a reading only from a live peer, for 2 s, and only if it was taken after the member's own clock was last set. Heartbeats echo a monotonic time, which bounds when each
reading was taken. The group's time is the last that a majority agreed on, carried forward by the monotonic clock. Two clocks that are wrong in turn can still seem to agree for a reading's life, so a jump is believed only after 2.5 s.

**Cost.** When a majority of clocks is really set by more than `max_clock_skew_s`, new requests are refused for those 2.5 s.

**Tests.** `Clocks.*` in `tests/unit/streams/clocks_test.cc`, `test_two_clocks_that_are_wrong_in_turn_expire_nothing`, and the simulator's `pass_a_wrong_time_on`. The simulator used to give wrong clocks only to a fixed minority.

**On the way.** That fault found four holes in the first version, each in about one seed of 3,000. A member that had just started believed its first agreement, although its own clock had jumped after its peer's was read.
And one whose clock was set back before it knew the time dated an ending by that clock, which expired the stream everywhere. While the time is unknown, a member now uses the latest that any clock has shown.
A first agreement was believed against what the peers remembered, in groups of three too, which ended running streams at their deadlines. And a starting member took the upper bound of a peer's time for the lower.
