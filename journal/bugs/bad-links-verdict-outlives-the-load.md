# An idle group blamed a worker's links for good

Rank 3, fixed.

**Found** by a model that read how tolls travel. A worker lost 2% of its packets under load, the load ended, and its links were mended. `status` still called it slow 30 s later, and after its restart.

**Cause.** Tolls come with the echoes of probes, and an idle group sends none. The coordinators went on judging the last ones.

**Fix.** They probe the workers for as long as any seems bad.

**Test.** `BadLinksInStep.AreClearedIfTheyMendWhileTheGroupIsIdle`.
