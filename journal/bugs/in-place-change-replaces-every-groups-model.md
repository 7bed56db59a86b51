# The in-place change of model overwrote every other group's model

Rank 2, fixed.

A tester of upkeep, a model, found it on real processes. Every block succeeded, and the second model got 404.

**Cause.** The manual's `sed` matched each `[[group]]` table's `model` too, and left the aliases with the old folder.

**Fix.** The block uses `moehub plan --write`, which passes on the aliases of a model that is left without workers. Until they restart, nodes lead
those aliases and the default to the model that still runs.

**Test.** `test_a_change_in_place_moves_the_aliases_and_leaves_the_other_model` and `ModelShelfTest.ItKeepsItsAliasesAndStaysTheDefaultToo`.
