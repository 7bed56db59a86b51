# Renaming a coordinator silently reset its usage counts

Rank 2, fixed.

Found by a tester, a model: `moehub usage` fell from 30 requests to 20. The file is named after its coordinator, and a
missing one counted as a new one. A restore skipped a backup's counts in the same way.

A coordinator with no file of its own now takes over the newest whole one in its folder, and a restore looks likewise.

Test: `test_usage_counts_outlast_a_renaming` in `tests/cluster/test_renaming_and_going_back.py`.
