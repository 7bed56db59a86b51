# Renaming a coordinator silently reset its usage counts

Rank 2, fixed.

Found in a check by a model: `moehub usage` fell from 30 requests to 20. The file is named after its coordinator, and a
missing one counted as a new one. A restore skipped a backup's counts in the same way.

Usage is now in the [ledger](../ledger.md), under no coordinator's name. Of the old files, a coordinator with none of its own imports the
newest whole one in its folder, and a restore looks likewise.

Test: `test_usage_counts_outlast_a_renaming` in `tests/cluster/operator_tools/test_renaming_and_going_back.py`.
