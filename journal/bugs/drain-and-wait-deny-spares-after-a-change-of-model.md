# After a change of model, `drain` and `wait` denied that the spares existed

Rank 3, fixed.

A tester of upkeep, a model, found it on real processes. The rolling loop stopped at the first spare.

**Cause.** They looked only at the first group's status, which lists no spares once it has a model of its own.

**Fix.** They look at every group's.

**Test.** `test_a_group_without_workers_neither_pages_nor_hides_the_spares`.
