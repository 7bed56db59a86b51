# `key set --no-admin` held only where the file had been sent

Rank 2, fixed.

A model's review of the known bugs found it. With one coordinator's file edited, the key still saw everyone's usage at the other two.

**Cause.** Only revocations were passed between nodes.

**Fix.** Each role and limit that a command sets is [a fact of the cluster](../keys-as-cluster-state.md), with a stamp of its own,
so a later change of another term in a stale file does not bring the role back.

**Cost.** `key set` fails if a group is down, and takes 2 s if it removes a role.

**Tests.** `test_a_lost_role_holds_at_every_node_and_after_a_change_of_a_stale_file`, and `KeyFacts` in `tests/unit/api/key_facts_test.cc`.
