# A coordinator that is cut off gains time from each jump of its monotonic clock

Rank 3, fixed.

A review by a model found it by reading the code. It was shown in a unit test, and not on real programs.

**Cause.** A member that reaches no peer confirms the time that it sees pass, so that its copies still expire. Of each longer step between two looks
at its monotonic clock, `GroupClock::unconfirmed_after` counts the first second as seen. After 40 jumps in one partition it was about 39 s
ahead, and could call a deadline that much early once it reached a peer.

| Option | Why not |
|---|---|
| Count nothing of a long step | The confirmed time would go back, and jumps of under a second would remain |
| Confirm nothing while cut off | Users' text would stay past its retention |

**Fix.** Deadlines use `witnessed_wall`: the confirmed time, but no later than what a majority's fresh readings last showed. So a deadline is
called up to one heartbeat late. A member that is cut off may still drop its own copies early, which a majority makes good.

**Test.** `Clocks.AMemberThatWasCutOffCallsNoDeadlineEarlyAfterManyJumps` fails without the fix, both while it is cut off and after one peer returns.
