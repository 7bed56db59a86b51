# Keys' limits doubled at a node that had missed a `group add`

Rank 3, fixed.

**Found by** a model that tested changes of groups on real processes.

**Seen.** A key whose three counters were all in the new groups got twice its requests.

**Cause.** Each lane chose counters among its own file's coordinators.

**Fix.** It also ranks those of which gossip tells, and reaches them by the two relays that every such message already takes. If neither relay has the new file, they count as silent, as in a split network. Refusing then was declined, since the manual lets new nodes start before the push.

**Cost.** None.

**Test.** `test_a_keys_limit_holds_at_a_node_that_lacks_its_counters`.
