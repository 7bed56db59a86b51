# `group switch` could not go back from a new group that had died

Rank 2, fixed.

A tester of several groups, a model, found it on real processes. It waited two hours while the old group stood ready.

**Cause.** It asked the leaving group for its model's name.

**Fix.** It reads the name from the folder if no group tells it. Only the `--to` groups must run.

**Test.** `test_a_switch_back_needs_no_word_from_the_stand_in_and_restores_every_name`.
