# `moehub up` refused a small cluster that 0.9.0 had run

Rank 3, fixed.

**Found by** running the scripts of earlier bugs again. Three gave `tiny` workers 70 MiB, and no longer started.

**Cause.** In [shared blocks](../shared-blocks.md), the caches of 400 planned streams take 77.7 MB instead of 71.0. Nobody had asked for 400, but `up` lowered that default only for imported and 4-bit models.

**Fix.** It does so for every new cluster, and says so.

**Test.** `test_a_preset_plans_for_fewer_streams_where_the_default_does_not_fit`.

Those scripts no longer fill 70 MiB, since a stream now leases its room in steps. With 13 MiB, 50 planned streams and no pacing they do, and none showed its bug.
