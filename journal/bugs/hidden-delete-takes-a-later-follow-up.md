# A `DELETE` that a snapshot hid takes a later follow-up

Rank 1, open.

**Found by** the simulator, in one of 65,000 seeds: `--long-faults --replay 700029685` at 0a56881c.

**How it shows.** c1 and c2 save a plain `DELETE` while c0 is down. c1 dies, and c2's disk is put back unnoticed. c0 and c2 then acknowledge a follow-up of that stream. When c1 returns, the erasure takes the follow-up.

**Cause.** A restarted member that has not heard every peer vouches for a follow-up of a stream from before its start. It is the mirror image of [a hidden follow-up](delete-erases-a-follow-up-that-a-snapshot-hid.md), and needs the same fault, which the guarantees exclude.

**Tried.** The disks of c0 and c2 are just as after an ordinary restart with a peer away. So any rule must refuse older conversations in both cases, as `distrust_restarts` does, or spare the follow-up, which keeps erased text.

1. No trust for any follow-up until the member has heard every peer. The test and the seed passed, but new conversations were refused too.
2. [Holding up only those with an older or keyed source](hidden-delete-takes-a-later-follow-up.patch), or one that the member lacks. The test, the seed and 128 cluster tests passed. But after every such restart those follow-ups get 503 until the peer returns, which fails `test_a_refused_delete_bars_no_follow_up`. It was finished too late for a sweep of the simulator or a tester, and is not in the code.

The simulator has no excuse for this, so such a seed fails.

**Test.** `BarsWithAPeerAway.AnErasureThatASnapshotHidShouldTakeNoAcknowledgedFollowUp` is expected to fail.
