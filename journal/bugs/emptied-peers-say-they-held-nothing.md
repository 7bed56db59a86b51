# After a restore, emptied peers noted that they had held nothing

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. 0.13.0 has it too, and 0.12.0 does not.

**How it showed.** Readers left three streams after 900 tokens each. A backup was taken, every disk was lost, and the nodes came back empty. A restore after those streams' expiry or erasure charged them no tokens.

**Cause.** A member [notes](unsaved-tokens-are-charged.md) nothing about streams from before its disk recovered, but kept that time only in memory, and a restore restarts the peers.
So each noted 0 when the dropped copy's row came, and two such notes are a majority.

**Fix.** The header stores the time of the recovery, in an appended field. It is marked as unknown in the commit that makes the disk intact, and dated once the member knows the time. Drafts heed it too.

**Cost.** A restart no longer ends the doubt about streams from around a disk's first start or recovery, so those can count 64 unsaved tokens. If the group's time was far ahead then, that lasts until the real time has caught up.
0.13.0 does not keep the field, so a disk that recovered or last ran under it is as it was before the fix.

That fix went with those notes in 0.14.0. [Today's](../unsaved-tokens.md) pass the same tests.

**Tests.** `UsageOfAnEmptiedGroup.AnExpiredStreamCounts` and `AnErasedStreamCounts`.
