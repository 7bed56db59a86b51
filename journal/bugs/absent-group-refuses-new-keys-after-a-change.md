# After keys have moved, one absent group gives every new keyed request 503

Rank 2, open.

**Found by** a model that read the manual and the code.

**Seen.** After a change of `key_groups`, of the model or of the version, a group that held keys is away. New keyed requests get 503 in every group, for up to `deadline_s` plus `retention_s`.

**Cause.** Only that group knows which keys it has, so a new key looks like a retry.

**Why it stays.** For that group's share of the keys no fix is possible. The key may be new, or that group acknowledged it just before the change and its own end, without a message to any other. The rest of the cluster is the same in both cases.
Nor is any other share sure to be elsewhere. Pushes can miss nodes, so the absent group's own coordinators may have had a file that no other node saw, and that gave it any key.
The groups that they searched saved only the target and a hash of the placement. After a switch from a single group, its share is every key anyway. An operator who accepts second streams can end the wait with `moehub group forget`.

**Test.** `test_new_keys_are_served_while_a_former_holder_is_away` is expected to fail.
