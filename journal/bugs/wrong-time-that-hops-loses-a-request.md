# A wrong time that hopped between three clocks lost a request

Rank 1, fixed.

**Found by** `moehub_sim --replay 36701749` at commit 5604981b. An acknowledged request became unknown, and another stream's last token and ending were computed again, with the same values.

**The faults.** Within a second, an error of three hours moved between the coordinators' clocks five times, though only one was ever wrong. All three restarted.

**Cause,** from the trace at that commit. c0 and c1 had just started, and remembered no time. c0's clock was wrong, right from 7.377 s to 7.389 s, and wrong again, and c1's was wrong for just those 12 ms.
c0 looks at its own clock only at a heartbeat, so it saw no change. It took c1's reading and its own for an agreement, and a group of three believed its first agreement at once. When c0's clock was mended it called itself far off, and the others learned the time from it. The rolled-back disk played no part: the directed test has none.

**Fix.** No rule on readings alone can tell that two clocks were wrong at the same instant. So the kernel is asked whether the clock has been set, by a timer that it cancels then, and a reading counts only if that has not happened since.
Each reading also says how long its clock has been steady. The same mistake was in groups of five, where the error could visit all four peers in turn. A first agreement is now believed at once only if every clock fits and a majority were steady at one instant. Any other must last 2.5 s.

**Not built.** Each member could save how much time it has seen pass, and drop no copy sooner. That would also survive a majority of wrong clocks, but text would outstay its retention by every outage.

**Cost.** If a whole group starts with a coordinator away, new requests wait 2.5 s longer.

**Tests.** `Clocks.AWrongTimeThatHopsAwayAndBackUnseenExpiresNothing` and `FiveClocks.NorDoAllFourPeers`. No test sets a real machine's clock, so the kernel's notice is only simulated.
