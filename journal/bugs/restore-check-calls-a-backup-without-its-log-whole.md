# A store without its log and `WITNESS` passed for whole

Rank 3, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** `restore --check` said that a backup of 10 streams, less those two files, was whole and held none.

**Cause.** Only the witness said that there should be a log.

**Fix.** A store that has stamps, but neither a witness nor a logged write, counts as damaged, at a start too.

**Cost.** A store that loses only its witness, just after a flush, counts as damaged too.

**Tests.** `RocksDamage.ALogThatWentWithTheWitnessIsMissed`.
