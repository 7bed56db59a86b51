# `moehub erase` could erase another name than the one typed

Rank 2, fixed.

Seen once in a check by a model: `a%41` erased the streams of `aA`. The name went into the URL as it was.
Names of keys and nodes are now escaped.

Test: `test_erase_takes_a_name_as_it_is_typed` in `tests/cluster/operator_tools/test_operators_commands.py`.
