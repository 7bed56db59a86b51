# An expired stream ran again after one disk was put back

Rank 1, fixed.

It was known, and a check by a model showed it with one old disk and one coordinator away for 4 s.

Every member had known the ending, so no tombstone was kept. The only other guard ran when all peers were current.

Expiry now always leaves an erasure that outlasts every copy. The guard is gone, and so is the simulator's excuse for
such streams.

Test: `Expiry.AnOldDiskDoesNotBringARecordBackWhileAPeerIsAway`.
