# A disk stall expired an answer before it was ever readable

Rank 1, fixed.

**Found by** an independent tester, a model, who was reading [a fix](outage-just-after-an-ending-restarts-retention.md). No release had it. Two disks hung for longer than the retention, and the first read afterwards got 404.

**Cause.** That fix dated an ending by when the last token had reached a majority's memory.

**Fix.** It is undone. Counting only dates that a start reads back would not do: a date is written before its sync ends, and a stall is often ended by a restart.

**Test.** `LingeringText.ButALastTokenThatWaitsForStalledDisksBeginsNone`.
