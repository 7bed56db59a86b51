# `moehub usage` counted one coordinator three times, and the others not at all

Rank 2, fixed.

Found in a check by a model. Each coordinator's `api` was the same loopback address, so every call reached the
local one.

`/usage` now names the group that it speaks for, and the command takes one answer from each. The status likewise
refuses an answer from the wrong group.

Test: `test_usage_counts_no_coordinator_twice` in `tests/cluster/operator_tools/test_operators_commands.py`.
