# Planning the new round

## The problem

The model for large experts described the round of 0.11.0, and could not be trusted.

| Fault | Cause |
|---|---|
| Four slow machines took 4,532 tokens/s to 3,140 if listed first, and to 4,956 if last | Every runner was taken to be like the first worker |
| The manual's command gave gpt-oss-120b 0.59 tokens/s | One thread a worker, which it did not print |
| On `wire` it chose `spans`, whose p99 gap is five times that of one stage | It compared mean gaps |
| It chose with one set of rates, and printed with another that depended on the machine it ran on | Nodes had to make the same choice everywhere |

## The first model

It sees only the number of workers, their cores in all, and the slowest one's. It tries the quickest few that hold the model, then one more, and so on, and keeps the best. So order cannot matter, and another worker cannot lower the rate.
A layer in step is the quicker of one micro-batch and two. With two, the workers' time and one batch's way overlap, and their fourth-power mean stands for the waiting when they are close.

## Its runs

These are on a shared Xeon with AVX-512 and 4-bit experts, of 4 s each. A core made 145 G multiply-adds/s with 96 rows and read 4.4 GB/s, while all 30 worked.

| Tokens/s in all | `wire` | `scale` | `slice` (12 layers, over four) | `wire` in `spans` (likewise) |
|---|---|---|---|---|
| Measured, hubs drawing | 1,081; 1,078 | 1,282; 1,573 | 218 | 712 |
| Measured, runners drawing | 1,171 | 1,474 | | |
| First model | 1,299 | 2,412 | | 912 |
| Messages of 30 us, not 12, and more straggling | 1,154 | 1,900 | 228 | 976 |
| All wait for the runner with a slice | **1,095** | **1,763** | **225** | **976** |

The zones showed where the first model was wrong. Each of `scale`'s jobs took 0.25 to 0.3 ms more than its arithmetic and reading, but `slice`'s almost nothing more. We take that to be the lane, which shares two cores with them.
`spans` is still predicted 37% too quick, and `scale` 12 to 38%. The host's speed moved as much between runs. For the emulated servers it predicts a p99 gap of 74 ms with gpt-oss-120b, where the emulation gave 59.

In `spans` the p99 gap was the usual gap plus nearly a whole pass of a piece, with one span and with three (295 and 307 ms, against medians of 135 and 126).

## What failed in it

- **A binomial count of the stages that have a piece.** It made finer cuts look ever better, so it chose 9 spans where 5 had been measured. The runs above show no such gain.
- **Weighing in a quiet hour's mean gap.** It kept `spans` for 32 streams on the slow machines of [the full model's runs](full-model.md), but also chose it on `wire` with the default rates.
  Without it those machines get one stage at 32 streams: a predicted p99 gap of 737 ms against 1,200, but under half the rate. That is the price of choosing by the p99 gap, and no run has checked it.
- **Choosing the workers by the p99 gap.** Fewer workers made tokens slower, hence prompts rarer, and the p99 gap 1% shorter for a fifth of the rate.
- **Charging a slice's rows a decoding row's attention.** It added 18% to gpt-oss-120b's gap, though those rows share their reading.

## Upgrades

A file that leaves the cut open made each node choose, so a new model could have split a group during an upgrade. Keeping the old model for nodes would have kept 200 lines for that alone. A note in each node's folder would not help
a worker with an empty disk, and 0.13.1 wrote none. Nodes then refused such a file for a while, but a released file must still start. So the upgrade's first step is to write the cut with the old release, as `init` and `up` always did.
Without that step the layout can change, and nodes of the two releases then refuse each other's links. Small experts' choice has not changed.

## The second model

After [the round was tuned](following-the-trace.md), the first model gave a p99 gap of 73 ms for servers on which emulation gave 45. It also predicted 15 s for a first token of Granite that takes under 2.

| What it had wrong | Evidence | Now |
|---|---|---|
| Reading and arithmetic added up | A job that ran twice was only a fifth quicker the second time | The root of the sum of their squares |
| Only products counted | `scale`'s jobs took 0.3 ms more than that, and `slice`'s nothing | Norms and quantizing take 4 ns for each hidden value of a row |
| The wait for the last message grew with `rtt_ms` | On `wire` two ways took 2.8 ms, and the model said 3.8 | It grows only with a real network's round trip and spread |
| Every round had the mean number of prompt rows, and the p99 was 1.15 means | With 54 streams, most rounds have no slice | Rounds with none, the usual number and the rare number are each worked out |
| A slice had 90 rows, and there were no crews | First tokens took five rounds on `wire` and three on `scale` | The sizes of `round_plan.cc`. The quickest of one batch, crews and two micro-batches counts |
| A pass charged a prompt's rows a decoding row's reading of the cache | Granite's 15 s | They share it |
| More threads were free | 30 threads [wait about 150 us](one-schedule.md) for each other in a layer | 8 us a job for each doubling |

A layer is a chain: the last runner's attention, the calls, the last owner's experts and the replies. With two micro-batches it is the longest of one batch's chain, a worker's time for both, and its link's.
`layer_costs.cc` has a worker's jobs, and `stage_costs.cc` the round.

A table of the form "a round trip, a slice's attention, half the experts and 1.0 ms" was suggested. It fits `wire`, but the millisecond is messages and waiting for the last, which change with the width and the team. So it was not used.

### Against the runs

The constants were set by hand from the phases in [the traces](following-the-trace.md#what-is-left), and no search was run. The Zen 5's rates are preflight's, 177 G multiply-adds/s and 9 GB/s a thread, as medians of three measurements on a busy machine.
The Zen 3's were estimated from its kernels' timings, as 70 G and 4 GB/s.

| Predicted over measured | Tokens/s | p99 gap | First token |
|---|---|---|---|
| **In view while the model was written** | | | |
| [`wire`, Zen 3](the-tuned-round-measured.md) | 1.01 | 1.01 | 0.99 |
| `scale`, Zen 3 | 0.98 | 1.11 | 0.99 |
| `slice`, Zen 3 | 0.94 | 1.04 | 1.14 |
| [`wire`, Zen 5](following-the-trace.md#the-result) | 1.03 | 0.95 | 0.97 |
| `scale`, Zen 5 | 1.03 | 0.95 | 0.79 |
| The Fernhollow run, Zen 3 with `speed=55` | 0.98 | | 0.84 |
| The same in `per-layer` | **0.70** | | 0.99 |
| `wire` in five spans, with 0.13.1 | 1.12 | **0.61** | |
| **Not fitted to** | | | |
| The emulation of `full`, two runs, before dividing by the stretch | 1.06; 0.93 | 0.97; 1.11 | 0.97; 1.17 |
| The emulation of gpt-oss-120b | 1.12 | 0.88 | 0.90 |
| [`latent`, Zen 5](latent-attention.md) | 1.10 | 0.83 | |

The emulations' streams had contexts of about 100 positions, so a throwaway build predicted for those. With that context `latent` is 1.27 and 0.73. No run checks long contexts.

These runs were made once the model was final. Each lasted 6 to 10 s on a quiet Zen 3, with no answer checked. Preflight's rates there were 61 G and 3.8 GB/s, or 62 and 3.6 for `slice`.

| Measured, and predicted over measured | Tokens/s | p99 gap, ms | First token, ms |
|---|---|---|---|
| `wire` | 1,248; 1.02 | 362; 0.95 | 1,663; 0.95 |
| `scale` | 1,646; 0.93 | 274; 1.14 | 745; 1.05 |
| `slice` | 194; 0.85 | 383; **1.26** | 1,753; 1.20 |
| `latent` | 860; 1.10 | 518; 0.97 | 1,802; **0.71** |
| `scale` with 8 bits | 1,450; 0.95 | 295; 1.15 | 1,032; 0.84 |
| `scale` on five workers of six threads | 1,560; 0.91 | 95; **1.32** | 332; 0.95 |
| `scale` in three stages | 1,227; 0.76 | 438; 1.07 | 1,294; 0.77 |
| `wire` in five spans | 805; 0.82 | 1,491; 0.88 | 1,319; 1.03 |
| `wire`, 32 streams | 168; 0.92 | 220; 1.24 | 1,090; 1.15 |
| `scale`, 32 streams | 369; **0.74** | 123; **1.35** | 342; **1.27** |
| The same in five spans | 400; 0.80 | 979; **1.36** | 1,155; 1.12 |
| `scale`, one stream | 37; **0.68** | 28; **1.50** | |

Nearly all misses are too slow, and the layouts' order is right. Two causes are likely, and neither was tested. With AVX2, 4-bit experts are a third quicker than the 8-bit product that preflight times.
And with few streams, few workers read at once from the memory that they share here.

| Predicted over measured, on 16 virtual machines | Tokens/s | p99 gap | First token |
|---|---|---|---|
| One stage, 400 streams: as first predicted | **0.62** | 1.11 | 0.99 |
| The same after two changes | 1.16 | **0.58** | 0.99 |
| 32 streams: as first predicted | **0.56** | **1.40** | **3.5** |
| The same after them | 0.78 | **0.71** | **3.5** |
| Earlier machines, 0.7.0 and no prompts, at 32 and 400 streams: `spans` | 1.00; 0.97 | | |
| Five stages | 1.19; 1.10 | | |
| One stage, which had no micro-batches then | 0.97; **1.52** | | |
| `per-layer` | **1.43**; 1.02 | | |

The first four rows are 8 vCPUs of a Zen 3 each, at 60 G and 8.8 GB/s a thread, with round trips of 2.8 ms, a spread of 2.5 and 519 Mbit/s. They were a true test, and the model failed it.
It charged the runner with a slice for all its bytes at preflight's rate. But that rate is of all workers sending at once, and they averaged nearly as much while they also computed. It now charges the mean runner's bytes,
and half as much for the spread. So those rows no longer test it. The hosts stole up to 31% of a machine, which no prediction has: in a quiet 18 s the p99 gap was 1,188 ms, against a predicted 1,347.
The first token at 32 streams is the median of two prompts of unknown length.

On Zen 5 machines of 3 vCPUs, with round trips of 2.1 ms and a spread of 2.3, `scale` made 669 and 849 tokens/s on 15 workers, 492 twice on 31, and 397 and 314 on 63. The hosts stole a tenth of the time, and up to 60% of one machine.
The plan advises three workers there, and predicts 1,473 for those, which was not run. Made to use all, it predicts 1,059, 984 and 869. So it has the direction, but it is **1.4 to 2.4 times too quick for wide teams on such hosts**.

Two attempts at new runs on a shared Zen 5 gave a fifth of its usual rate, since compilers ran beside them. They were not used.

### Why servers are predicted slower than they are emulated

| `full` on 15 servers of 128 threads | Predicted p99 gap, ms |
|---|---|
| The first model | 73 |
| This one | 59 |
| If messages cost an eighth, as the emulation's stretch makes them | 50 |
| If handing jobs to threads did too | 38 |
| Emulated | 37 and 45 |

I had expected the refit to close the gap. It closed half, and the rest is what emulation hides. Neither cost has been measured on such a server.

### The choice

| Rule | `full`, 32 streams, slow links | Verdict |
|---|---|---|
| The shortest p99 gap | One stage: 82 tokens/s, and 0.5 s | Such machines made 90 in one stage and 217 in `spans` |
| The same, among cuts with half the best rate | Five stages by an earlier fit: 86, and 2.3 s | Bad at both |
| **The same, with two thirds** | `spans`: 150, and 2.5 s | Chosen. It gives up the even gap knowingly |

Granite on one worker of one thread got `per-layer`, because the model took the coordinator's thread for a spare core. On a busy machine a lone stream's gaps were 14 and 19 ms in `spans`,
29 and 21 in `per-layer`, and 24 and 25 in `mixed`. So for large experts `per-layer` is now the last resort, and so is `mixed` with a single worker. Small experts' choice is as in 0.13.1.

Another worker could still lower the rate: in 18 of 2,400 random clusters, all with fewer than two workers a stage, the model had to use it. It no longer has to. Where the planner also chooses the cut,
another worker lowered the rate in one of 600 random clusters, and lengthened the p99 gap in six.

The default rates predict 1.17 times the Zen 5's `scale` and 1.7 times the Zen 3's. Halving them would be as wrong for a whole core, and admission, guessing and the small experts' choice all use them. So they stay, and the plan gives both rates.

## Room for caches

Each runner in step kept room for the caches of all the planned streams, as in 0.13.1. GLM-4.5 then needed workers of 405 GB.

| Option | |
|---|---|
| Always keep a share | Third copies would fill the room, so an upgrade would take caches from clusters that run today |
| **Keep a share only where all of it would stop a worker from running** | Chosen. GLM-4.5 fits in 128 GiB |

The share is four over the size of the team, so half of a team still holds each stream and its mirror. Eight workers of 400 MiB, with 550 MB of caches planned, served 200 streams while one was killed.
None was refused, and three checked answers were right.

The plan and the nodes now also count a small head, and an estimate of latent attention's scratch. That estimate is from the sizes of its buffers, and was not measured.

| A worker in one stage | 0.13.1 | Now |
|---|---|---|
| Planned for `full` in 28 GiB: weights; caches, GB | 22.7; 7.3 | 22.7; 7.3 |
| Peak resident MiB: five workers with 40 of `scale`'s experts, and 100 short streams | 1,004 to 1,010 | 1,022 to 1,030 |
