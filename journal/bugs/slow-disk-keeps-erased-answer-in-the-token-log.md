# A slow disk kept an erased answer in its token log for over five minutes

Rank 2, fixed.

**Found by** an independent tester, a model, with 800 running streams and syncs of 1 s. The tokens were in the files 343 s after the `DELETE`, with no warning.

**Cause.** Clearing the log rewrites every running stream, and did two in each commit, however long commits took.

**Fix.** Each commit takes as much as ends the round in 5 s at the present pace. No new warning is needed, since a write of over 5 s is already an error.

**Cost.** On a slow disk those commits are larger.

**Test.** `LingeringText.LeavesTheLogOfASlowDiskWhileManyStreamsRun`.
