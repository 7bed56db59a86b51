# Commands reported success when their output was lost

Rank 3, fixed.

Found in a check by a model. With a full disk, `key add > FILE` saved a key that nobody had. Every command now
flushes its output, and fails if it cannot.

Test: `test_a_key_that_cannot_be_printed_is_a_failure` in `tests/cluster/operator_tools/test_operators_files.py`.
