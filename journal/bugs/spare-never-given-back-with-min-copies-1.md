# A full group with `min_copies = 1` never gave a spare back

Rank 3, fixed.

**Found in** a check of [the first such fix](spare-never-given-back-with-fewer-racks-than-copies.md) by a model, in random groups.

**Cause.** A spare still waited for two other copies, where the group had been planned with room for one.

**Fix.** It waits for `min_copies` at most. By then every worker has loaded all that it was given.

**Cost.** None.

**Test.** `Recovery.AGroupWithRoomForOneCopyGivesASpareBack`.
