# Restoring a forgotten group brought back erased streams

Rank 1, partly fixed.

**Found by** a tester of the fixes, a model, before the release. A group lost its disks and was forgotten, a user was erased, and the group started empty. Then its backup was restored with whole logs, and the user's stream was read.

**Cause.** The greater of the two saved generations stood, so the backup's streams passed for the new group's.

**Fix.** A group logs the generation in which it counts again. A restore refuses a backup of an earlier one than the folder or the logs have, unless it is given `--accept-undone-erasures`.
No log has the missed erasures, and stopping the group instead would hide the streams that it has taken since.

**Cost.** The option is also needed for a backup from before a removal that was called off, and for one that 0.12.0 made after the group's return.

**What remains.** By reading, a third coordinator's old folder does the same if it returns after two emptied ones went on with `--accept-loss`. Nobody has reproduced that, and it has no test.

**Test.** `test_its_old_backup_is_refused_once_it_has_begun_anew`.
