# Planning the new round

## The problem

The model for large experts described the round of 0.11.0, and could not be trusted.

| Fault | Cause |
|---|---|
| Four slow machines took 4,532 tokens/s to 3,140 if listed first, and to 4,956 if last | Every runner was taken to be like the first worker |
| The manual's command gave gpt-oss-120b 0.59 tokens/s | One thread a worker, which it did not print |
| On `wire` it chose `spans`, whose p99 gap is five times that of one stage | It compared mean gaps |
| It chose with one set of rates, and printed with another that depended on the machine it ran on | Nodes had to make the same choice everywhere |

## The model

It sees only the number of workers, their cores in all, and the slowest one's. It tries the quickest few that hold the model, then one more, and so on, and keeps the best. So order cannot matter, and another worker cannot lower the rate.
A layer in step is the quicker of one micro-batch and two. With two, the workers' time and one batch's way overlap, and their fourth-power mean stands for the waiting when they are close.

## The runs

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

## What failed

- **A binomial count of the stages that have a piece.** It made finer cuts look ever better, so it chose 9 spans where 5 had been measured. The runs above show no such gain.
- **Weighing in a quiet hour's mean gap.** It kept `spans` for 32 streams on the slow machines of [the full model's runs](full-model.md), but also chose it on `wire` with the default rates.
  Without it those machines get one stage at 32 streams: a predicted p99 gap of 737 ms against 1,200, but under half the rate. That is the price of choosing by the p99 gap, and no run has checked it.
- **Choosing the workers by the p99 gap.** Fewer workers made tokens slower, hence prompts rarer, and the p99 gap 1% shorter for a fifth of the rate.
- **Charging a slice's rows a decoding row's attention.** It added 18% to gpt-oss-120b's gap, though those rows share their reading.

## Upgrades

A file that leaves the cut open made each node choose, so a new model could have split a group during an upgrade. Keeping the old model for nodes would have kept 200 lines for that alone. A note in each node's folder would not help
a worker with an empty disk, and 0.13.1 wrote none. Nodes then refused such a file for a while, but a released file must still start. So the upgrade's first step is to write the cut with the old release, as `init` and `up` always did.
Without that step the layout can change, and nodes of the two releases then refuse each other's links. Small experts' choice has not changed.

## What is left

Each runner in step keeps room for the caches of all the planned streams, as if it were one of only two. For GLM-4.5 that is 352 GB of a worker's 405. A share by the size of the team would let far smaller machines run one stage.
