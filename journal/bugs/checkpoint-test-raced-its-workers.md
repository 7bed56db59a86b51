# A test of checkpoints depended on which worker returned first

Rank 3, fixed.

**Found by** CI, once: `test_restarted_workers_use_them_only_if_they_are_whole[restored]`.

**Showed** The answer was right, but no worker had restored a checkpoint.

**Cause.** The test killed two workers and restarted both. Only the primary had written checkpoints. In that run one worker served 280 ms before the other had loaded, and the hub computed the rows again instead of waiting, as it should.
The test had a second race. Since runners draw their own tokens, its 400 tokens take 0.4 s, so the stream could have ended before the kill.

**Fix.** Only the worker that has the blocks is restarted, and the stream has 30,000 tokens. The test compares it with the reference up to 400 tokens past the restore. The test across two releases had the same races, and shares the new steps.

**A third race.** A restarted worker waits 200 ms for its disk's labels, and then lets the rows be computed again, as it should. So the test now freezes the coordinators until the worker's metrics show that it has read them.
With each file of labels delayed by 400 ms, the old steps failed and the new ones passed. `LostCaches.RestartedWorkersGoOnFromTheirLastCheckpoint` covers the wait itself, on a simulated clock.

**Others of the kind**, found by reading and not seen to fail:

| Test | Race | Fix |
|---|---|---|
| The dashboard's totals | The last scrape could come in the middle of the last request | It waits for each total |
| The counts of guesses | They reach the status with a hub's next report | It waits for them |
| A deploy that is killed | The kill could come after later restarts. Its orphaned restart could also run beside the next deploy's, which systemd would not allow | The stand-in for systemd locks each unit, and the test holds that lock until the kill |
| Cancelling a whole queue | The list could be empty while the last request was being saved | It goes on until each request has begun |
| Two cancels of streams with 3,000 and 4,000 tokens | With no delay on the wire they could end first | 30,000 tokens |
