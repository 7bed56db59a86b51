# A damaged time in `cluster-marks` let any logs pass

Rank 2, fixed.

**Found by** a model that tested restores, from the code, before the release.

**Cause.** The file had no checksum. A later time made rotated logs seem to go back to the backup, and damage that did show refused the backup for good.

**Fix.** The file ends with a hash. A backup with a damaged one is restored only with `--former-mark` and `--accept-undone-erasures`, which stand for the two checks that it served.

**Since then.** [A restore now fences the past](../a-restore-fences-the-past.md), so the time is not used and `--former-mark` is enough.

**Test.** `test_a_backup_whose_mark_is_damaged_is_restored_only_on_the_operators_word`.
