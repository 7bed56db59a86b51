# A restore undid a logged cancel at a coordinator whose disk survived

Rank 2, a limit.

**Found in** a check by a model. One coordinator was down at the cancel, and the other two lost their disks. After the restore, a read at the survivor ran past the cancel. 0.7.0 undid every such cancel.

**Cause.** The restore noted the cancel's length only in the restored folder, and a peer with as many tokens never fetched it.

**First fix.** Summaries and reports carried the length. They still do, for a length that a record has stored.

**Why it has no fix.** A survivor that was driving when it failed can hold a few tokens past the cancel that nobody saved. The same disks and logs arise when the other two came back empty, saved those tokens
with the survivor, and lost their disks again. There the tokens were delivered. Disks do not keep the saved count up to date, so the two cannot be told apart.

**The default** cuts no token. [A restore now fences the past](../a-restore-fences-the-past.md) and takes no cancel from a log, so the survivor's stream goes on. This needs a lost majority of disks.

That gives something up. If the survivor is the restored coordinator itself, 0.13.1 ended the stream from whole logs. On real processes it ended one at 13 tokens, where this release runs to all 400, with no option given.
The restore does not cause that: both releases run to 400 if the emptied group just starts. So a refusal would protect nothing.

**Tests.** `CancelInALog.CutsNoTokenThatOnlyASurvivorHas`, `test_a_cancel_that_no_disk_has_cuts_no_token`, and `RestoredCancel.*` for a stored length.
