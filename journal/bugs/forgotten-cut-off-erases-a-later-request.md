# A `moehub erase` that a wiped disk forgot takes a later request

Rank 1, partly fixed.

**Found by** the simulator, in 1 of 3,800 seeds with long faults. 10,000 others passed. By reading, 0.13.1 has it too.

**How it shows.** c0 and c2 save `moehub erase` of an API key while c1 is away. c0 is wiped, c2 goes away, and c1 returns with a clock that is 6.6 s slow.
c0 and c1 acknowledge a new request of that key. When c2 returns, the erasure takes it.

**Cause.** A request is dated by the slower clock of its majority, and then past any cut-off that this majority knows. The only member of it that had saved the cut-off had forgotten it.
The same happens with good clocks at c0 and c1 if c2's is fast, since a cut-off goes by the faster clock.

**Fix.** A forgotten cut-off is from before the suspect member's start. So while a disk within reach is suspect, each member dates requests no earlier than the fastest clock showed when it last met a peer.
That includes an absent peer's clock, as it was last read. With good clocks that time has passed, and nothing changes. A forgotten denial is bounded in the same way.

Such a date can be ahead of the group's time, and the first form of the fix let a stranded request outlive the next `moehub erase`. So a cut-off now also comes after the dates that its members have heard for that key.

| Option | Why not |
|---|---|
| Only the suspect member's own clock at its start | It misses the absent member's fast clock |
| Its start plus `max_clock_skew_s` | It leaves no hole, but dates every record of the next 30 s ahead, even with good clocks. We did not try it. `created` would not change, since it comes from the clock of the node that takes the request |
| No new requests for that long | The same, at the price of an outage. It would also hit a new group with one coordinator missing |
| Give out a cut-off only once a majority's clocks have passed it | With the fix it leaves no hole. But the wait can be `max_clock_skew_s`, and no step of an erasure may take more than 3 s. This is the cure to try |

**What remains.** Both holes need a wiped or old disk, a second coordinator away, and a clock that is wrong by more than the time between the two events:

- Nobody within reach has read the fast clock that dated the cut-off: it went ahead after the third member last heard it, or that member has restarted since. The later request is still erased.
  The members within reach cannot tell this from a group in which nothing was erased.
- A member keeps the dates that it has heard only in memory. If it restarts, a request that was dated ahead and never acknowledged can outlive a `moehub erase` that comes before that date. The fix opened this hole, and real processes show it:
  kill c1, wipe c0 and restart it 25 s fast, send it a request, and kill c0 and c2 once only c0's disk has that. Restart c1 and c2, erase the key, and restart c0. The prompt reaches all three disks, and a second `moehub erase` takes it.

The fix stays, since the hole that it closes loses acknowledged requests. On real processes 0.13.1 lost one in two runs of two, and the fixed code in none.

**Tests.** Four of `AForgottenOrder.*` fail without the fix, and `Erasing.ReachesARequestThatWasDatedAheadBesideAWipedDisk` fails with its first form.
`AForgottenOrder.ShouldSpareALaterRequestThoughNobodyInReachHasReadTheFastClock` is expected to fail.
