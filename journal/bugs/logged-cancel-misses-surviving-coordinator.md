# A restore undid a logged cancel at a coordinator whose disk survived

Rank 1, partly fixed.

**Found in** a check by a model. One coordinator was down at the cancel, and the other two lost their disks. After the restore, a read at the survivor ran past the cancel. 0.7.0 undid every such cancel.

**Cause.** The restore noted the cancel's length only in the restored folder, and a peer with as many tokens never fetched it.

**First fix.** Summaries and reports carried the length. They still do, for a length that a record has stored.

**In 0.14.0** [a restore took no cancel from a log](../a-restore-fences-the-past.md), so the stream ran on and was charged. A survivor can hold a few tokens past the cancel, and nobody can tell whether they were delivered.
But that only forbids cutting them.

**Fix.** A coordinator logs each cancel as a row of the ledger, which 0.14.0 can read too. A restore merges those rows, so they reach whichever coordinator holds the stream, even if the backup lacks it.
The stream ends at the logged length, or at its longest copy if that is greater.

A stream may have run on after an earlier loss, and delivered tokens that a second loss took. 0.13.1 logged lengths to notice that, and still missed cases.
Now a coordinator logs one line before it goes on without a majority of intact disks, and a restore leaves out every cancel from before such a line.
At first that line named no group. A tester, a model, showed that another group's first start then undid every cancel in collected logs.
Keeping those cancels whenever a disk remembers that loss was tried on paper. That disk may have been away while the stream ran on.

**Still open.** If the emptied group starts before the restore, the stream goes on. So does one whose cancel 0.14.0 made, or whose line is lost. Only a restore reads the logs.

**Cost.** A line of about 150 bytes for each cancel. A restore now trusts that the logs have that one line, and that the clocks then were not behind the cancel's.
If that fails too, after two losses of most disks within one stream's life, the stream ends short of tokens that no disk has any more.

**Tests.** `CancelThatASurvivorMissed.*`, of which `ShouldStandWithoutARestore` is expected to fail. `test_a_cancel_that_only_a_log_has_stands`, `test_another_groups_loss_leaves_a_logged_cancel_standing` and `test_a_cancel_that_an_earlier_restore_undid_cuts_no_token`.
