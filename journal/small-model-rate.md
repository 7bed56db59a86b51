# The small model's rate

## The problem

With 0.11.0 the Fernhollow run made about the rate of 0.9.0, and a tenth more was wanted. In `per-layer` its p99 first token was 1.0 to 1.2 s, against 0.4 to 0.6.

## Where a lane's time goes

This profile is of 20 layers in two spans, on six workers and 16 busy AMD Zen 5 cores with the AVX2 kernels.

| Work | Share of a lane |
|---|---|
| Attention; experts; the other products | 27%; 19%; 8% |
| Taking in mirrored rows | 7% |
| Writing to links; reading from them, both with encryption | 6%; 5% |
| Polling the links, idle time included | 5% |
| Taking in, starting and finishing batches | 5% |

The guess was that the last four rows could be halved, for a tenth more tokens. It was wrong: what the lanes saved did not show in the rate.

## Options

The variants took turns of 1 s in one cluster on 32 virtual AMD Zen 3 cores, 24 times each in the first table and 28 in the second. Rates are over the mean of their table, with standard errors of about 0.01.

| Variant | Rate | p99 gap, ms | First token: median, p95, ms |
|---|---|---|---|
| As it was | 1.01 | 15.4 | 115, 171 |
| Mirrors get each stream's rows in runs of eight | 0.99 | 15.8 | 123, 187 |
| That, and a track moves at 3/8 of a step's difference instead of 1/8. The rows below have both | 1.00 | 18.5 | 124, 218 |
| 36 batches instead of 48 | 1.04 | 15.5 | 118, 176 |
| A backlog of 0.5 ms is handed to a thread, instead of 1 | 1.01 | 15.9 | 126, 172 |
| Each worker's threads have one core; that with the 0.5 ms | 1.02; 1.02 | 15.8; 16.4 | 144, 301; 138, 228 |
| Coordinators have six cores, and the threads eleven | 0.91 | 37.9 | 117, 186 |

| Variant, with attention page by page | Rate | p99 gap, ms | First token, ms |
|---|---|---|---|
| **48 batches** | 0.98 | 14.7 | 99, 154 |
| 36 batches | 1.00 | 14.2 | 97, 146 |
| That, and a track moves at 1/4 of a step. The rows below have both | 1.00 | 14.2 | 99, 150 |
| A backlog of 0.6 ms is handed over; 1.5 | 0.99; 1.01 | 14.6; 14.2 | 103, 148; 90, 149 |
| A lane reads its links every 0.5 ms, and shares them with no thread | 1.01 | 13.9 | 94, 142 |
| Hubs never poll; pollers pause 200 times as long | 1.00; 1.00 | 14.6; 14.7 | 95, 171; 96, 147 |

Only larger batches gained without a cost in first tokens, and they read the weights less often. That fits a limit in memory bandwidth, which was not measured here.

## What was kept

A mirror no longer fetches page tables ahead, which only a step reads. That fetching was 1.5% of a lane, steps included, and its effect on the rate was not measured.

- [Runs of eight](small-model-rate.mirrored-runs.patch) took a mirror's work from 6.7% of a lane to 3.8%, and added 0.7% at the primary. But a failover repeats more rows: with a worker killed or slow, the longest pause was longer in four pairs of four.
- [36 batches](small-model-rate.fewer-batches.patch) gain 2% to 4% here, but [once lost a tenth](one-engine.md#how-many-batches) on quicker cores, where more of a round is wire. The patch uses 36 only while under a third is wire.
  That rule passes the engine's tests, but was timed on neither kind of machine, so it is not in use.

## The first token in `per-layer`

Its steps always miss the scheduler's target, so every few seconds the scheduler held all prompts to time a bare step, for 0.6 to 1 s. Short prompts no longer wait for that.
With that change two runs had a p99 first token of 532 and 486 ms, beside 473 for 0.9.0, and 1.35 and 1.37 times its rate. Such a p99 is about the longest of a hundred.
