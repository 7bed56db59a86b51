# A restore cuts a retry whose holders are restored too, or start late

Rank 1, open.

**Found by** a tester of the fixes, a model, on real processes. A keyed stream was cancelled and backed up, all disks were lost, and two coordinators gave its retry 300 tokens while the third was down.
After a restore of all three it had about 30. So it had if only the third was restored, one holder had lost its disk again, and the other started 3 s late.

**Cause.** `Repair::has_fitted_restore` counts restored peers as read, and an empty peer towards its majority. So the third spreads the backup's cancel before it has [fitted that to the retry](restore-cuts-delivered-tokens-to-the-backups-cancel.md).

No fix has been tried. Restored members would have to show each other their copies without merging them, and to wait for every peer that is not declared lost.

**Tests.** Both of `RetryThatOneMemberMissed` expect the failure.
