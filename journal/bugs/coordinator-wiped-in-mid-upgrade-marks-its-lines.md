# A coordinator that was wiped in mid-upgrade marked its lines alone

Rank 3, fixed.

**Found by** a model that tested restores, from the code, before the release.

**Cause.** An empty folder was taken for a new cluster's. Its backup then demanded marked logs, which its peers did not write, and a restore by 0.12.0 would have skipped its lines.

**Fix.** If it has caught up and its group is still at store format 5, it stops marking and deletes `cluster-marks`. Lines from before that moment stay marked.

**Since then.** No coordinator runs beside 0.12.0 any more, so each marks its lines from its start. That code and its test have gone.
