# `moehub erase` and `drain` failed while the first coordinator was cut off

Rank 3, fixed.

Found in a check by a model. The commands went to the first coordinator that answered at all, and took its
refusal as final.

They now ask for the status first, and go only to a coordinator that serves, or else to the one that sees the most
nodes.

Test: `test_commands_go_past_a_coordinator_that_is_cut_off` in `tests/cluster/operator_tools/test_operators_commands.py`.
