# With many keys, the hand-over of usage outgrew the body limit

Rank 3, fixed.

A tester of several groups, a model, found it on real processes. With 5,000 keys, the fifth change of model got 413 until `--wait` was over.

**Cause.** One body had a row for every key of every group ever removed, zeros too.

**Fix.** Rows of zeros are left out, but for one in each group, and the rest go in pieces of 32 KiB.

**Test.** `UsageReport.AHandOverHasEveryCountInSmallPiecesAndOneRowOfAnUnusedGroup`.
