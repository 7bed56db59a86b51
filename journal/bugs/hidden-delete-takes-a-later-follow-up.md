# A `DELETE` that a snapshot hid takes a later follow-up

Rank 1, open.

**Found by** the simulator, in one of 65,000 seeds: `--long-faults --replay 700029685` at 0a56881c.

**How it shows.** c1 and c2 save a plain `DELETE` while c0 is down. c1 dies, and c2's disk is put back unnoticed. c0 and c2 then acknowledge a follow-up of that stream. When c1 returns, the erasure takes the follow-up.

**Cause.** A restarted member that has not heard every peer vouches for a follow-up of a stream from before its start. It is the mirror image of [a hidden follow-up](delete-erases-a-follow-up-that-a-snapshot-hid.md), and needs the same fault, which the guarantees exclude.

No fix has been tried yet. Such a member could refuse, but after every restart with a peer away that would stop all older conversations. Sparing the follow-up would keep erased text. The simulator has no excuse for this, so such a seed fails.

**Test.** `BarsWithAPeerAway.AnErasureThatASnapshotHidShouldTakeNoAcknowledgedFollowUp` is expected to fail.
