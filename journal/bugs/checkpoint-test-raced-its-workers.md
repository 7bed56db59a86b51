# A test of checkpoints depended on which worker returned first

Rank 3, fixed.

**Found by** CI, once: `test_restarted_workers_use_them_only_if_they_are_whole[restored]`.

**Showed** The answer was right, but no worker had restored a checkpoint.

**Cause.** The test killed two workers and restarted both. Only the primary had written checkpoints. In that run one worker served 280 ms before the other had loaded, and the hub computed the rows again instead of waiting, as it should.
The test had a second race. Since runners draw their own tokens, its 400 tokens take 0.4 s, so the stream could have ended before the kill.

**Fix.** Only the worker that has the blocks is restarted, and the stream has 30,000 tokens. The test compares it with the reference up to 400 tokens past the restore. The test across two releases had the same races, and shares the new steps.
