# A restore failed for ever on a disk with a bad sector

Rank 2, fixed.

**Found in** a check by a model. `moehub restore` into a damaged folder ended with "cannot copy", without a file's name, if a table gave an I/O error or `records` held root's `lost+found`. Each try left another `damaged-N` folder, unmentioned.

**Cause.** The copy that is set aside before the salvage needed every byte of everything in the folder.

**Fix.** It copies only the store's own files, each as far as it can be read, and names the file in any other error. Every try writes to `damaged-unfinished`, which gets its final name when the restore has succeeded.

**Test.** `test_a_restore_sets_aside_one_copy_of_only_the_stores_own_files`. The bad sector needs a loop device, so only that check's script showed that part.
