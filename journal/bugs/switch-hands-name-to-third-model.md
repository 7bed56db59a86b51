# `group switch` handed the old model's name, and the default, to a third model

Rank 1, fixed.

Two testers, both models, found it on real processes: one of upkeep and one of several groups. Beside a fine-tune with the same `name`, `--from 0 --to
2` exited with 0, and every request got the fine-tune's tokens.

**Cause.** Nodes, the switch and the removal each worked out where a name leads, and the commands compared names as text.

**Fix.** `names_in` is the one rule, and in it an alias of a model in service beats another's own name. Each edit states the map that it means, and
fails if the edited file gives another. Several models are paired in order. The switch always writes the aliases, so one between two folders with the
same last name no longer looks like no change to gossip.

**On the way.** The property test found that the default stayed with a stand-in, that a switch back passed on names which the other model had taken
from a third, and that removing one of a model's two groups reordered two namesakes. Each is now kept in place or refused.

**Cost.** A hand-written alias that another model's name used to hide now takes effect. A switch that needs the new rule waits until no coordinator
runs 0.12.0. An edit is refused if the file cannot tell whose name it is.

**Test.** `RandomGroupEdits` and `test_a_change_gives_a_namesake_neither_the_name_nor_the_default`.
