# After a change of cut, `group remove` handed the name and the default to another model

Rank 1, fixed.

A tester of several groups, a model, found it on real processes. A fine-tune with the same `name` became the top level, and the new group stood idle.

**Cause.** The heir was the lowest group whose model was called so.

**Fix.** The heir is a group of the model that the default leads to, by [the one rule](switch-hands-name-to-third-model.md). A name that would move is
pinned by an alias, or the edit is refused.

**Test.** `test_a_change_gives_a_namesake_neither_the_name_nor_the_default[cut]` and `RandomGroupEdits`.
