# A 404 or an erasure that was dated by a jumped clock held requests back for hours

Rank 2, partly fixed.

**Found by** the simulator, in 1 of CI's 8,000 seeds with long faults. By reading, 0.13.1 has it too.

**Showed.** A frozen coordinator's monotonic clock jumps by 10,000 s, and both of its peers restart. For a few seconds they take the group's time from its memory.
A read of an unknown id in that time got a denial that was dated 10,000 s ahead. Every later request with that `Idempotency-Key` then got 503, "this stream's id got a 404 while this request waited".
`moehub erase` likewise got a cut-off that far ahead, past which its key's later streams were dated.

**Cause.** Both took the group's time, though the members' own clocks had not confirmed it.

**Fix.** While the group's time is over twice `max_clock_skew_s` ahead of the confirmed time, a member promises no denial, and dates cut-offs by the confirmed time. It does the latter also while the time is unknown.

**Wrong guess.** The first fix compared with a majority's time. That includes the jump at the member whose clock jumped, and the latest of the members' cut-offs counts.

**What remains.** A second reader found both by reading. Neither has been run, so neither has an expected failure.

- `DateBound` keeps a member's first time, even a jumped one, until every peer has been read. So with a peer away, a denial can still be dated ahead through `latest_date_of`.
- The fix may open a hole. `note_date` remembers only dates past a majority's time, but a cut-off can now be as early as the confirmed time. A request that was never acknowledged, and that only an absent member holds,
  could then outlive `moehub erase`. Its coordinator must serve meanwhile, which one with a far-off clock does not. The cure is to compare with the confirmed time there too.

**Tests.** Both of `AJumpedMemory.*` fail without the fix.
