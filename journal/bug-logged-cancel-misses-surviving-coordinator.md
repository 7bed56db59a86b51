# A restore undoes a logged cancel at a coordinator whose disk survived

Rank 2, open.

**Found by** the tester of the last fixes, a model. One coordinator was down at the cancel, and the other two lost their disks. After the restore, a read at the survivor runs past the cancel. 0.7.0 undid every such cancel.

**Cause.** The restore notes the cancel's length only in the restored folder. Summaries and ballots lack it, so a peer with as many tokens never fetches it.

**Left to try.** Add the length to `RecordSummary` and `Record::ballot`.

**Test.** `test_a_logged_cancel_reaches_a_coordinator_whose_disk_survived` is expected to fail.
