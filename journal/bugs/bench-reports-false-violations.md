# `moehub bench --workload` reported violations on a healthy cluster

Rank 3, fixed.

A check by a model found it with `"seed": -1` and with `"max_tokens": 0`. The cluster drew a seed where the
reference used 0, and the hidden token of a scoring request was expected.

A seed of -1 is now replaced like a missing one, and a scoring request expects no token. A line that asks for several
choices is refused before any load is sent.

Tests: `tests/cluster/operator_tools/test_bench_workloads.py`.
