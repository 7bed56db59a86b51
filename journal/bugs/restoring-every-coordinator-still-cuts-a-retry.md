# A restore cut a retry whose holders were restored too, or started late

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. A keyed stream was cancelled and backed up, all disks were lost, and two coordinators gave its retry 300 tokens while the third was down.
After a restore of all three it had about 30. So it had if only the third was restored, one holder had lost its disk again, and the other started 3 s late.

**Cause.** `Repair::has_fitted_restore` counted restored peers as read, and an empty peer towards its majority. So the third spread the backup's cancel before it had [fitted that to the retry](restore-cuts-delivered-tokens-to-the-backups-cancel.md).

**Fix.** A restored member now only looks at its peers' copies, and says so in each question. That is safe for another restored member to answer. It fits what it holds to them, and then catches up from the start, as any old disk does.
It must have seen every peer, a majority of intact disks, or all that an operator has not given up. Meanwhile it ignores reports and ballots, which would give the backup's copy the retry's times and so hide the difference.

**Cost.** With a peer away and no intact majority, a restored member serves nothing, not even new streams, until that peer returns or is given up. `/health` says so. Catching up takes one more listing.
A restored member of 0.13.0 still does not wait.

**Tests.** `RetryThatOneMemberMissed` restores every set of members, with one or two holders, and starts the last holder late or never.
