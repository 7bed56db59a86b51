# `plan --write` with a new layout overwrote the operator's `hub_lanes`

Rank 3, fixed.

A lead from the testers, who are models. The cluster file does not say whether `hub_lanes` was chosen or settled, so a new
layout always reset it, in `moehub up` too. It is now reset only if it is the old layout's default.

Test: the end of the test of `plan --write --layout` in `tests/cluster/test_operators_tools.py`.
