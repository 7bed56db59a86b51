# Peers confirmed a jump of one member's monotonic clock

Rank 2, fixed.

A trial of such jumps in the simulator found two ways. A stream expired, or met its deadline, early by the length of
the jump. Neither was tried on real processes.

**Cause.** A peer that had restarted was taken to confirm the member's own time if their monotonic clocks had kept pace, and a
jump within `max_clock_skew_s` passed for that. In a group of five, two peers whose wall clocks were fast one after the other
both confirmed it, although they remembered the right time.

**Fix.** A peer that has restarted confirms only the time that it last remembered, carried forward by its own clock. A wall
clock that is far ahead of its member's memory confirms nothing.

**Cost.** None.

**Tests.** `DoubtedTime.APeerThatRestartsDoesNotConfirmAJumpWithinTheAllowedSkew` and
`FiveClocks.NorDoTheyConfirmAThirdOnesJump`.
