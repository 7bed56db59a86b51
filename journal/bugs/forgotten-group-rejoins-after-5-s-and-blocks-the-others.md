# A forgotten group rejoined after 5 s, and blocked the others

Rank 2, fixed.

**Found by** a tester of the fixes, a model, before the release. A forgotten group booted with its old cluster file and stopped, as it should. From 6 s on, the other group refused keyed requests and `DELETE`s.

**Cause.** Any removed group that was heard of for 5 s, and was not on standby, passed for one that the operator had switched back to. A group always hears of itself. The test had looked only in the first 5 s.

**Fix.** That rule now holds only for a group that was running when it was removed, or that runs 0.12.0 and so cannot put itself back.

**Cost.** None.

**Test.** `test_it_does_not_count_again_merely_because_it_runs`.
