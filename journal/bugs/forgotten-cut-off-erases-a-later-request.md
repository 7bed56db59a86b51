# A `moehub erase` that a wiped disk forgot took a later request

Rank 1, fixed.

**Found by** the simulator, in 1 of 3,800 seeds with long faults. 10,000 others passed. A tester, a model, then showed it on real processes in 3 of 3 runs.

**How it showed.** c0 and c2 save `moehub erase` of an API key while c1 is away. c0 is wiped, c2 goes away, and c1 returns with a clock that is 6.6 s slow.
c0 and c1 acknowledge a new request of that key. When c2 returns, the erasure takes it.

**Cause.** A request is dated by the slower clock of its majority, and then past any cut-off that this majority knows. The only member of it that had saved the cut-off had forgotten it.
The same happens with good clocks at c0 and c1 if c2's is fast, since a cut-off goes by the faster clock.

**Fix.** It has three parts.

1. A cut-off is given out only once a majority's clocks have passed it. Every later majority has one of those clocks.
2. While a disk within reach is suspect, each member dates requests no earlier than the fastest clock showed when it last met a peer. So a later request is dated past any cut-off that was forgotten.
3. Such a date can be ahead of the group's time. So a cut-off comes after every date that its members have heard for that key, and after the bound that they store on the dates of their earlier boots.

| Option | Why not |
|---|---|
| Part 2 alone, as at first | Nobody within reach may have read the fast clock that dated the cut-off |
| Part 3 from memory alone, as at first | After a restart, a request that was dated ahead and never acknowledged outlived the next `moehub erase` |
| Only the suspect member's own clock at its start | It misses the absent member's fast clock |
| Its start plus `max_clock_skew_s` | It dates every record of the next 30 s ahead, even with good clocks. We did not try it |
| No new requests for that long | The same, at the price of an outage |
| Erase at once, and wait only to confirm it | A command that fails during the wait leaves an erasure that is dated ahead |
| Date the cut-off by the slower clock, which needs no wait | A follow-up is compared with the cut-off by the group's time, which is the faster one |

We had thought that the wait needed a new step, since no step may take over 3 s. But that limit is only on a job that gets no further, and the command waits for ten minutes.

**Cost.** With good clocks, about a millisecond. With a coordinator away, the command waits for as long as the other two clocks differ: 20 s in the tester's case, and twice `max_clock_skew_s` at most.
After a coordinator has caught up from a suspect disk without a lost peer, it waits until `max_clock_skew_s` after that start. It fails while the group's time is unknown.
A cut-off that is further ahead than that comes from a majority of wrong clocks, and is not waited for. Nor does a coordinator of 0.14.0 wait.

**Tests.** `CutOffs.*` draws 40 sets of clocks for each of three stories. `AForgottenOrder.SparesALaterRequestThoughNobodyInReachHasReadTheFastClock` was expected to fail.
`AnUnconfirmedOrder` now takes its cut-off without waiting, as 0.14.0 gives it out, or its tests would no longer meet one that is ahead.
