# A slow disk kept an erased answer in its token log for over five minutes

Rank 2, fixed.

**Found by** an independent tester, a model, with 800 running streams and syncs of 1 s. The tokens were in the files 343 s after the `DELETE`, with no warning.

**Cause.** Clearing the log rewrites every running stream, and did two in each commit, however long commits took.

**Fix.** Each commit takes as much as ends the round in half a second at the present pace, and rounds are 8 s apart, not 10, so that two fit into the 20 s that are promised. Those can hold only while a commit takes well under a second. No new warning is needed, since a write of over 5 s is already an error.

**Cost.** On a slow disk those commits are larger.

**Test.** `ErasedText.LeavesTheLogOfASlowDiskIn20SecondsWhileManyStreamsRun`.
