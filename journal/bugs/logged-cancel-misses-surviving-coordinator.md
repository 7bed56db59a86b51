# A restore undid a logged cancel at a coordinator whose disk survived

Rank 2, partly fixed.

**Found in** a check by a model. One coordinator was down at the cancel, and the other two lost their disks. After the restore, a read at the survivor ran past the cancel. 0.7.0 undid every such cancel.

**Cause.** The restore noted the cancel's length only in the restored folder, and a peer with as many tokens never fetched it.

**Fix.** Summaries carry the length, so a member has it before it is current. So do reports, so that a member that never stopped learns it from any majority that it counts. That adds a byte to each.

**What is left.** A survivor that was driving when it failed can hold a few tokens past the cancel that nobody saved. The stream then ends as `cancelled` after those. The same disks and logs arise when the two came back empty, saved those tokens with the survivor, and lost their disks again. There the tokens were delivered, with no restore's number and too few for a `saved` line. Disks do not keep the saved count up to date, so the two cannot be told apart, and no token is cut.

**Tests.** `test_a_logged_cancel_reaches_a_coordinator_whose_disk_survived` and `LoggedCancelTest.*`, of which `LeavesOutTokensThatOnlyASurvivorEverHad` is expected to fail.
