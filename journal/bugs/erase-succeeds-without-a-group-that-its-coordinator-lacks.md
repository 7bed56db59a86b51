# `moehub erase` succeeded without a group of its own cluster file

Rank 1, fixed.

**Found by** a model that tested the operator's procedures.

**Seen.** The coordinator that it asked had missed the push that added group 1, and group 1 was away. The command reported success, and the stream was read afterwards.

**Cause.** The coordinator had dropped the silent group from its table, and the command believed it.

**Fix.** The route waits until it has [the census](old-cluster-file-says-404-for-an-added-groups-stream.md), and asks every group in it. It also answers with the groups that it covered, and the command fails unless those include all of its own file's.

**Cost.** None beyond the census.

**Test.** `test_a_silent_group_is_not_taken_for_gone_even_after_a_restart`.
