# After keys have moved, one absent group gives every new keyed request 503

Rank 2, open.

**Found by** a model that read the manual and the code.

**Seen.** After a change of `key_groups`, of the model or of the version, a group that held keys is away. New keyed requests get 503 in every group, for up to `deadline_s` plus `retention_s`.

**Cause.** Only that group knows which keys it has, so a new key looks like a retry.

**Why it stays.** For that group's share of the keys no fix is possible. The key may be new, or that group acknowledged it just before the change and its own end, without a message to any other. The rest of the cluster is the same in both cases.
The other shares could be spared if every earlier placement were saved and could be computed
again, but earlier releases placed a key by the request as their model parsed it. That was not tried. An operator who accepts second streams can end the wait with `moehub group forget`.

**Test.** `test_new_keys_are_served_while_a_former_holder_is_away` is expected to fail.
