# After an outage, replays leave most workers idle

Rank 2, open.

**Found by** a tester, a model. 100 streams' replays fit in 18 rounds of 15 workers, and took up to 95. New requests went ahead of them.

**Cause.** A coordinator has at most 16 MiB of rows away, so about six streams replay at once. A replay also gets a prompt's thin slice once any stream decodes.

**Not tried.** Limit the rows away for each runner, and give a replay a whole piece a round. Lifting both limits gave 30 rounds.

**Test.** `SlowRounds.ReplaysAfterAnOutageFillEveryWorker` is expected to fail.
