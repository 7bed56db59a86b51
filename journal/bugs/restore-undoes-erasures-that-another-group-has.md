# A restore undid erasures that another group had on disk

Rank 1, fixed.

**Found by** a model that tested the operator's tools.

**Seen.** After a backup of group 0, a key's streams and a response's follow-ups were erased. Group 0 lost its hosts and their logs, and was restored with `--accept-undone-erasures`.
Both could be read again, though group 1 had run throughout with both erasures on three disks.

**Cause.** A restore asked only its own group's disks and logs.

**Fix.** The restored coordinator [takes those erasures from every other group](../what-groups-keep-for-each-other.md) before it serves, or gives its peers a stream. It asks on while the
backup's streams last, for a group that is restored from a later backup.

**Cost.** It waits for a group that is away or still runs 0.14.0, at most until the backup's streams have expired. There are two new messages and one new row.

**Test.** `test_a_restore_keeps_the_erasures_that_another_group_has`, `test_restored_streams_wait_for_a_group_that_is_away`, `test_the_erasures_of_a_later_backup_reach_the_other_group`
and `ErasureRecall.*`.
