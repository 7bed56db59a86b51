# A coordinator that was wiped in mid-upgrade marked its lines alone

Rank 3, fixed.

**Found by** a model that tested restores, from the code, before the release.

**Cause.** An empty folder was taken for a new cluster's. Its backup then demanded marked logs, which its peers did not write, and a restore by 0.12.0 would have skipped its lines.

**Fix.** If it has caught up and its group is still at store format 5, it stops marking and deletes `cluster-marks`. Lines from before that moment stay marked.

**Test.** `test_a_coordinator_that_is_wiped_in_mid_upgrade_marks_no_more_than_its_peers`, which `make test-rebuilds` runs.
