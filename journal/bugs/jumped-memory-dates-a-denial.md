# A 404 or an erasure that was dated by a jumped clock held requests back for hours

Rank 2, fixed.

**Found by** the simulator, in 1 of CI's 8,000 seeds with long faults. By reading, 0.13.1 has it too.

**Showed.** A frozen coordinator's monotonic clock jumps by 10,000 s, and both of its peers restart. For a few seconds they take the group's time from its memory.
A read of an unknown id in that time got a denial that was dated 10,000 s ahead. Every later request with that `Idempotency-Key` then got 503, "this stream's id got a 404 while this request waited".
`moehub erase` likewise got a cut-off that far ahead, past which its key's later streams were dated.

**Cause.** Both took the group's time, though the members' own clocks had not confirmed it.

**Fix.** One function, `Pledges::can_date`, says whether a member's time may date either. It may not while the time is unknown, or over twice `max_clock_skew_s` ahead of the confirmed time.
Such a member's answer does not count, and nor does its clock.

**Wrong guesses.**

- The first fix compared with a majority's time. That includes the jump at the member whose clock jumped, and the latest of the members' cut-offs counts.
- The second dated a cut-off by the confirmed time meanwhile. That can be before a request that was never acknowledged, since members remembered only dates past a majority's time. They now remember each key's latest date, whatever it is.
- `DateBound` kept a member's first time, even a jumped one. It now keeps the earliest.

**Cost.** `moehub erase` fails for the few seconds in which no majority can date it.

**Tests.** Both of `AJumpedMemory.*` fail without the fix. `CutOffs.ReachARequestThoughTheTimeHasFallenBack` fails if members forget dates that have passed.
