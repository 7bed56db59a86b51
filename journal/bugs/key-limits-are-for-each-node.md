# A key's limits held on each node, not in the cluster

Rank 3, fixed.

This was a known limit. A user who could reach three coordinators got three times the limits.

**Cause.** Each coordinator and gateway counted by itself.

**Fix.** [One coordinator decides for each key](../limits-of-a-key.md), and two more keep the same counts.

**Cost.** A round trip for each of a key's limits, and nothing for a key without any.

**Tests.** `test_a_keys_limit_holds_across_coordinators`, `tests/cluster/access/test_keys_under_faults.py` and `tests/unit/api/key_limits_test.cc`.
