# A burst of short prompts gets about 48 rows a round from each worker

Rank 3, open.

**Found by** a tester, a model. 400 prompts of 96 tokens fit in 10 rounds of 15 workers, and took 49 to 60.

**Cause.** A runner's slice grows only past 512 ready rows. But a coordinator has at most 16 MiB of rows away, so no runner learns that many wait.

**Not tried.** Limit the rows away for each runner. Lifting both limits gave 20 to 23 rounds, and longer gaps meanwhile.

**Test.** `SlowRounds.ABurstOfShortPromptsFillsEveryWorker` is expected to fail.
