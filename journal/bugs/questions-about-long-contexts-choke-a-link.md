# Questions about long contexts choke a coordinator's link

Rank 2, open.

**Found by** a tester, a model. With 30 workers, 512 streams of 120,000 tokens and a link of 1 Gbit/s, nearly all streams paused within two minutes, with no fault.

**Cause.** Every move sends every runner the name of every block, and repeats that without a look at the backlog. Steps wait behind them, and count as lost.

**Not tried.** Ask a moving stream's route first, without names. Repeat nothing behind a backlog, and bound the streams that are being located.

**Test.** `SlowRounds.AStreamThatMovesToItsMirrorAsksNoOtherWorker` shows the cause, and is expected to fail.
