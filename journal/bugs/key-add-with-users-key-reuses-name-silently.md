# With a user's key, `key add` gave away a former name with no warning

Rank 3, fixed.

A check by a model found it. 0.7.0 had revoked `bob`, and the operator's shell had a user's key in `MOEHUB_API_KEY`. `key add bob` said nothing, and the new key
read the former user's stream.

**Cause.** `key add` looked for the name in `/usage`, which shows a user only their own row. A missing row was taken for a name that had never been used.

**Fix.** At first it warned. It now asks [a route of its own](../keys-as-cluster-state.md#the-command), with the cluster's secret or an admin's key, and fails with a user's.

**Cost.** None.

**Test.** `test_key_add_asks_the_cluster_whatever_key_the_operator_has_set`.
