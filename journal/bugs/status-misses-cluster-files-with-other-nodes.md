# The status did not notice cluster files that differed in their nodes

Rank 3, fixed.

Found in a check by a model. The digest that nodes compare covered only `[settings]`. It now covers the whole
file. Of a path it takes only the last part, since hosts may keep the file in different folders.

Test: `test_the_status_names_files_that_differ` in `tests/cluster/operator_tools/test_operators_commands.py`.
