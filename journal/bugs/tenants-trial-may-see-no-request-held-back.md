# The tenants' trial may see no request held back

Rank 3, open.

**Found by** a full run on 6fed62f0. `test_usage_keys_and_erasures_hold_for_tenants_of_two_groups` found no violation, but failed its demand that a key's limit had held some request back.

**Cause,** probably. `was_held_back` counts only a request that is sent while two of the key's streams are between their first and last tokens. Most requests are sent while the others still wait for their first.
Six more runs had 3 to 14 such requests among about 60, so a run can have none. The failed run's record was not kept.

**A fix, not tried.** Let one client open two streams, and then send a third. The test is unchanged.
