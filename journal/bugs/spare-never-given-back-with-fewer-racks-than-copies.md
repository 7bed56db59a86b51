# A group with fewer machines than `min_copies` never gave a spare back

Rank 3, fixed.

**Found in** a check by a model, with two racks, with one, and with a single worker. No other group could then have that spare.

**Cause.** A spare left only once its parts were on `min_copies` other machines, and on at least two, whether or not the group had that many.

**Fix.** It needs `min_copies`, but no more than the group's own workers can give. If those share one machine, each worker counts, wherever the spare is.

**Cost.** None.

**Test.** `Recovery.AGroupWithFewMachinesGivesASpareBack`.
