# After a restore, a `DELETE` did without the group that held a follow-up

Rank 1, fixed.

**Found by** an independent tester, a model, who was reading [the marks](delete-needs-every-group.md). No release had it. `DELETE` gave 200 while the other group was down, and the text was still there when it returned.

**Cause.** The mark was younger than the backup, and a missing mark was taken for proof.

**Fix.** A member that becomes current without a majority of intact disks voids the marks. They begin again, with every other group taken to hold any older stream. That also covers `--accept-loss` and a lone coordinator's salvage.
A group that asks for a mark is now also told of erasures that a restore took from the logs.

**Cost.** For a stream's life after a restore, a `DELETE` needs every group.

**Test.** `SavedBars.AMissingMarkProvesNothingOnceAMajorityOfDisksHasGoneBack`.
