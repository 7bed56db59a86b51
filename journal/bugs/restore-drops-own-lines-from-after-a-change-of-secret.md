# A restore left out its own cluster's lines from after a change of secret

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** [Telling clusters apart](restore-takes-another-clusters-backup.md) followed marks only backwards. With a new or the backup's secret, later erasures and revocations were another cluster's, and the logs still seemed whole.

**Fix.** Logs that go on under a later secret are refused, with the mark to give. They are not simply taken, since a copy of the cluster with its own secret writes the same.

**Test.** `test_lines_under_a_later_secret_are_not_left_out_unasked`.
