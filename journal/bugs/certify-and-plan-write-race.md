# Two `certify` at once broke the TLS pair, and two `plan --write` lost a change

Rank 3, fixed.

Found in a check by a model. Neither took a lock. Both now take the one that `moehub key` uses. `plan --write`
also refuses `--model` and `--preset`, which it did not save.

Test: `test_commands_at_one_moment_lose_nothing` in `tests/cluster/operator_tools/test_operators_files.py`.
