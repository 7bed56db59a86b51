# A spare's preflight failed good links if it began a little late

Rank 3, fixed.

Found in a check by a model. A spare asks the first group, whose checks did not wait for it. They now count
the spares among their peers, and warn of one that does not answer.

Test: `test_the_first_group_waits_for_the_spares_preflight` in `tests/cluster/operator_tools/test_operators_files.py`.
