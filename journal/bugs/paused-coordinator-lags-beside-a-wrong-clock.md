# A coordinator that was paused beside a wrong clock stayed late for every deadline

Rank 3, fixed.

A model saw it in the code, and a unit test showed it. One coordinator is away, the second has restarted with a wrong clock, and the third is paused for a minute. Its deadlines and expiries then came a minute late, for as long as that lasted.

**Cause.** Only a peer that remembers the group's time could confirm that a pause was no jump of the clock.

**Fix.** So can one whose [monotonic clock has kept pace](restarted-coordinator-takes-suspended-peers-time.md). After a reboot of that peer nothing can, as [the guarantees](../../docs/guarantees.md#limits) say.

**Test.** `DoubtedTime.OrOnceAPeerThatRemembersNoneHasKeptPace`.
