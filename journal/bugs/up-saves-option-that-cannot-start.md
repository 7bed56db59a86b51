# `moehub up` saved an option with which the folder could not start

Rank 3, fixed.

Seen once in a check by a model. The cluster file is written before the nodes start, so every later `up`
failed too. If the nodes of an existing folder fail to start with changed options, the earlier file is now put back.

Test: `test_an_option_with_which_it_cannot_start_is_not_saved` in `tests/cluster/operator_tools/test_up_folders.py`.
