# `plan --write --layout` left the cut open

Rank 3, fixed.

Suspected in a check by a model. It wrote only the layout, so a node that started after an edit of the workers
could choose another cut and be refused. It also kept the `spans` and `hub_lanes` that had been chosen for the old layout.

It now shares `up`'s rule: a new layout opens the rest, and what the planner chooses is written.

Test: `test_a_new_layout_is_written_with_its_whole_cut` in `tests/cluster/operator_tools/test_operators_tools.py`.
