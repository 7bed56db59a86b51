# Every change of model paged with `MoehubLastCopy`

Rank 3, fixed.

A tester of upkeep, a model, found it on real processes. The alert fired between the last two steps, and the status said that coverage was incomplete.

**Cause.** A group with no workers in the file exported 0 copies.

**Fix.** Such a group leaves the gauge out, and `moehub status` describes a group that has workers.

**Test.** `test_a_group_without_workers_neither_pages_nor_hides_the_spares`.
