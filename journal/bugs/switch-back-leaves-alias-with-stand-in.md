# After a switch was taken back, the model's aliases stayed with the stand-in

Rank 1, fixed.

A tester of several groups, a model, found it on real processes. With both models in service again, `fast` was answered by the large one.

**Cause.** A switch copied the aliases, and a switch back took back only the model's own name.

**Fix.** A model that leaves service lists exactly the names that led to it, and takes those back when it returns. That needs no new key in the
cluster file, which 0.12.0 would refuse.

**Test.** `test_a_switch_back_needs_no_word_from_the_stand_in_and_restores_every_name` and `RandomGroupEdits`.
