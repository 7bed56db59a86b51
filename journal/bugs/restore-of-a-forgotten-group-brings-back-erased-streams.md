# Restoring a forgotten group brought back erased streams

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release. A group lost its disks and was forgotten, a user was erased, and the group started empty. Then its backup was restored with whole logs, and the user's stream was read.

**Cause.** The greater of the two saved generations stood, so the backup's streams passed for the new group's.

**Fix.** A group logs the generation in which it counts again. A restore refuses a backup of an earlier one than the folder or the logs have, unless it is given `--accept-undone-erasures`.
No log has the missed erasures, and stopping the group instead would hide the streams that it has taken since.

**Cost.** The option is also needed for a backup from before a removal that was called off, and for one that 0.12.0 made after the group's return.

[A restore now fences the past](../a-restore-fences-the-past.md), so no backup's streams come back without that option. The check remains only for the streams in the coordinator's own folder.

A third coordinator's old folder did the same when it returned after two emptied ones had gone on with `--accept-loss`. [It is now refused](removed-coordinator-joins-the-new-group-with-its-number.md).

**Tests.** `test_its_old_backup_is_refused_once_it_has_begun_anew` and `test_an_old_folder_is_refused_once_the_others_have_begun_anew`.
