# The figures of 0.14.0

These are all the runs behind [the manual's figures](../docs/reference/performance.md), beside 0.13.1 (4f246f8c). **About half of the floors are still missed, and the small model's loss is mostly its parity checks.**

Each build below ran on its own virtual machine of 32 AMD EPYC cores of family 25 (Zen 3). **All had only AVX2**, so the floors are AVX2's, and nothing here says what AVX-512 or AMX gain.
No run is of the release's last commit. No request of the unchanged programs failed or was refused, and no checked answer was wrong. Times are in ms.

| New over old, ratios of medians | Build | Floor | Measured |
|---|---|---|---|
| `wire`: tokens/s; p99 gap; first token | 41f3dcbf | 1.4; 0.72; 1.5 | **1.38, missed**; 0.71; 1.23 |
| `scale` | 41f3dcbf | 1.25; 0.8; 1.5 | **1.10, missed; 0.85, missed**; 0.88 |
| The Fernhollow run: tokens/s; p99 gap | 41f3dcbf | 1; 1 | **0.93, missed**; 0.99 |
| The same in `per-layer` | 41f3dcbf | 1; 1 | **0.98; 1.13, both missed**, though the ranges overlap |
| Emulated p99 gap: `full`; gpt-oss-120b | 50b491a9 | 40 ms | **51.0; 45.2, both missed** |
| `slice` | 50b491a9 | 1.2 | **1.18, missed** |
| `layer_bench` | 97bb3f8a | 1.15 | **1.08, missed** |
| Granite, one stream: 1 thread; 30 | 5918a926 | 1.15 | 1.146, at the floor; 1.24 |
| Granite's prompt | 5918a926 | 1.1 | **1.04, missed** |
| Beside llama.cpp, one stream: 1 thread; 8 | 5918a926 | 1 | 1.5; 2.4 |
| Guessing, one stream: mixed; edits; prose | 5918a926 | 1.4; 2; 1.1 | 1.42; 3.01; 1.22 |
| At 2 ms: mixed; prose; p99 gap | 5918a926 | 1.4; 1; 1 | 1.52; 1.12; **1.05, missed** |
| 40 streams: mixed; prose | 5918a926 | 1.1; 1 | 1.14; 1.03 |
| Fetching, of the link: 1 Gbit/s; 10 | 50b491a9 | 70% | 93%; **45%, missed** |
| The p99 gap meanwhile | 50b491a9 | +25% | **+37% in one of six runs**; at most +1% in the others |

## The Fernhollow run

    build/moehub up --dir DIR --rtt-ms 0.3 &     # also with --layout per-layer
    build/moehub bench --dir DIR --warmup 2 --seconds 6 --check 1 --seed SEED

The programs took turns at going first. Each cell gives old, then new. In `per-layer` the third figure is the first version, e2f3984, with its own client. The host took 0.9% of the time in the default layout, and 0.1% in the other.

| Layout | Seed | Tokens/s | Median gap | p99 gap | Median first token | Workers' CPU, us a token | Coordinators' |
|---|---|---|---|---|---|---|---|
| Default | 410700 | 36,572; 32,586 | 10.9; 12.2 | 17.8; 18.3 | 125; 156 | 571; 633 | 122; 132 |
| | 410701 | 39,967; 34,678 | 9.9; 11.4 | 15.3; 16.6 | 114; 137 | 531; 608 | 119; 127 |
| | 410702 | 40,031; 37,836 | 9.9; 10.4 | 14.6; 15.4 | 114; 116 | 528; 568 | 118; 123 |
| | 410703 | 38,755; 37,571 | 10.2; 10.6 | 15.7; 14.5 | 111; 117 | 549; 574 | 121; 123 |
| | 410704 | 40,947; 36,507 | 9.7; 10.8 | 15.6; 15.6 | 111; 123 | 519; 593 | 117; 124 |
| | 410705 | 40,153; 39,038 | 9.9; 10.2 | 15.7; 15.0 | 103; 117 | 533; 553 | 117; 121 |
| `per-layer` | 410730 | 16,852; 16,312; 11,190 | 23.4; 23.7; 34.6 | 30.0; 33.8; 55.3 | 295; 315; 403 | 890; 928; 507 | 811; 831; 825 |
| | 410731 | 16,318; 16,568; 10,802 | 23.7; 23.4; 35.6 | 36.6; 35.1; 52.2 | 311; 305; 408 | 919; 912; 532 | 822; 812; 870 |
| | 410732 | 17,724; 17,770; 10,741 | 22.3; 21.9; 36.1 | 29.8; 32.6; 52.0 | 281; 283; 414 | 846; 851; 540 | 767; 762; 865 |
| Default, 97bb3f8a, 5 s | 410100 | 38,640; 36,834 | 10.3; 10.8 | 17.0; 15.4 | 126; 119 | 563; 587 | 120; 128 |
| | 410101 | 37,268; 36,865 | 10.7; 10.8 | 15.9; 14.5 | 121; 112 | 573; 586 | 125; 126 |
| | 410102 | 39,539; 36,328 | 10.0; 10.9 | 16.3; 16.1 | 121; 111 | 545; 597 | 122; 125 |
| | 410103 | 41,043; 37,218 | 9.7; 10.7 | 14.9; 16.1 | 106; 117 | 523; 579 | 117; 125 |

Against the first version, `per-layer` has 1.5 times the rate, and the default layout 3.4 times, with 0.30 of its p99 gap.

### Why it is slower

The run fills the machine, so its rate follows the processor time of a token. That rose by 38 us in the four pairs and by 57 in the six, of about 670.
`perf` sampled 9bd2dbb2 and two throwaway builds of it, by the clock, since the machines count no instructions. These are the workers' us a token, as means of two runs, or three for the last two columns. The host took 1.2%.

| | Old | New | Without audits and guessing | And without the weights' parity |
|---|---|---|---|---|
| Small experts | 158.3 | 164.2 | 167.3 | 156.4 |
| Other products | 41.7 | 44.9 | 43.9 | 39.2 |
| Attention | 151.0 | 158.3 | 157.0 | 156.5 |
| `parity_of` and its callers | 0 | 4.6 | 4.2 | 4.0 |
| Writing and copying cache rows | 20.4 | 22.4 | 22.2 | 21.7 |
| Other kernels | 23.4 | 22.1 | 21.8 | 20.4 |
| The operating system | 94.7 | 79.3 | 73.3 | 68.3 |
| Polling, the cipher and the C library | 63.2 | 62.2 | 57.0 | 54.8 |
| The rest | 64.0 | 67.2 | 63.7 | 61.1 |

| Cause | us a token | Of all CPU | Known from |
|---|---|---|---|
| The weights' parity | 16 | 2.1% | The build without it, whose products are level with the old ones |
| Cache rows' parity in attention | 11 | 1.5% | Only the three functions that hold the check grew. Scoring, weighing and summing did not |
| Seals of travelling rows, tables and gains | 8 | 1.1% | Their own functions |
| Audits and guessing | 4 at most | 0.5% | The build without them. That is within the noise |
| The threads' schedule | 2 | 0.3% | Its own functions |

So parity explains 35 us. The operating system's share moved by more than that between runs, and in these the new program's total was only 1% higher, so the shares are good to about a point.
The first guess was a local waste, such as tables that are checked too often. But `parity_of` is 0.6% with all its callers, so nothing was changed. The rest is the price of checking every read of very small matrices.

A third build, with no parity at all, stopped its nodes because one check had been overlooked, and spoiled the runs' own rates. So no run shows that removing all parity closes the gap.
`per-layer` got one profiled pair, in which nearly everything was 10 to 35% slower in the new run. That is the host's noise, and **its longer p99 gap is not traced.**

## Real size

    bench/real_size.py build/moehub OLD/moehub --shape wire --turns 6 --warmup 5 --seconds 12     # or scale
    bench/real_size.py build/moehub OLD/moehub --shape slice --turns 3 --warmup 5 --seconds 10

A wrapper made the programs take turns at going first, except on `slice`, where the new one led. Each run checked one answer, and the host took at most 0.1%. Each cell gives old, then new.

| Shape | Seed | Tokens/s | Median gap | p99 gap | Longest | Median first token |
|---|---|---|---|---|---|---|
| `wire` | 410710 | 1,059; 1,383 | 375; 291 | 416; 303 | 459; 327 | 1,139; 1,434 |
| | 410711 | 1,025; 1,447 | 385; 283 | 424; 295 | 453; 324 | 1,155; 1,393 |
| | 410712 | 1,057; 1,415 | 379; 287 | 418; 303 | 445; 331 | 1,507; 1,434 |
| | 410713 | 1,092; 1,479 | 362; 270 | 410; 293 | 428; 318 | 1,098; 1,352 |
| | 410714 | 1,059; 1,481 | 373; 274 | 410; 291 | 440; 314 | 1,114; 1,376 |
| | 410715 | 1,091; 1,547 | 371; 262 | 418; 276 | 452; 304 | 1,114; 1,303 |
| `scale` | 410720 | 1,982; 2,082 | 203; 195 | 252; 213 | 265; 243 | 668; 586 |
| | 410721 | 1,851; 2,048 | 218; 197 | 245; 211 | 267; 236 | 672; 618 |
| | 410722 | 1,946; 2,145 | 209; 188 | 246; 207 | 273; 223 | 672; 573 |
| | 410723 | 2,046; 2,080 | 196; 191 | 228; 205 | 244; 232 | 758; 582 |
| | 410724 | 1,820; 2,115 | 220; 196 | 249; 210 | 276; 234 | 655; 594 |
| | 410725 | 1,812; 1,851 | 221; 215 | 254; 230 | 274; 256 | 885; 643 |
| `slice` | 410420 | 182; 214 | 313; 266 | 420; 334 | 435; 359 | 1,827; 1,516 |
| | 410421 | 182; 203 | 246; 270 | 444; 375 | 445; 377 | 1,966; 1,565 |
| | 410422 | 182; 214 | 315; 266 | 438; 350 | 442; 370 | 1,892; 1,548 |

### Where the time is

One more run of each shape was traced. They made 2,031 and 1,466 tokens/s, with p99 gaps of 250 and 293, at 35% and 56% of the roofline.

| ms of a round | All | Routed experts | Shared expert | Attention | Head | Messages | Awaiting replies | The roofline's arithmetic |
|---|---|---|---|---|---|---|---|---|
| `scale` | 208 | 72 | 37 | 32 | 10 | 16 | 35 | 55 |
| `wire` | 275 | 93 | 34 | 28 | 11 | 18 | 88 | 56 |

- On `scale` the kernels take 152 ms for 55 of arithmetic and 43 of reading. They are the miss: with no wait at all, a round would still take 173 ms.
- On `wire` the experts take 21 ms more, probably because two micro-batches read them twice. A third of the round is still waiting. The last worker ends attention 0.7 ms after the median one, mostly because it began late.
- `slice` reached 52 to 53% of its roofline. In a trace of 5918a926, a layer's attention took 1.0 ms and its experts 3.0, and the later worker added 0.5.

`layer_bench --expert-bits 4 --threads 30` took 3.25, 3.09, 2.99, 3.13, 3.08 and 2.94 ms in the old program, and 2.84, 2.96, 2.98, 2.80, 2.84 and 2.89 in the new. Its outputs were not compared between them.
The routed experts fell from 1.68 to 1.51 ms. Attention and the shared expert, at 0.69 and 0.63, hardly moved. The layer runs at 70 to 78% of the rate of unshared products, so most of its time is AVX2's kernels.

## Emulating 16 servers

**This is emulation.** The factor now comes from the median of five timings of the kernels, and was 8.36 for `full` and 7.71 for gpt-oss-120b. The host took 0.9% and 0.7% of the time.

    bench/real_size.py build/moehub --emulate full --turns 3 --warmup 5 --seconds 14

| Proportions | First seed | Measured tokens/s | Measured p99 gap | Emulated median gap | Emulated p99 gap | Emulated first token |
|---|---|---|---|---|---|---|
| `full` | 410400 | 1,325; 1,071; 1,101 | 322; 533; 426 | 36.0; 38.2; 43.6 | 38.5; 63.7; 51.0 | 624; 651; 480 |
| gpt-oss-120b | 410410 | 1,128; 1,362; 1,298 | 387; 348; 348 | 46.2; 37.5; 39.3 | 50.2; 45.2; 45.2 | 812; 591; 702 |

A run has about 45 rounds, so its p99 gap is its worst round, and a stall of the host decides it. But the median gap is itself near 40 ms. These runs were not traced, and their shape is `wire`'s.

## The plot

These are single runs of 50b491a9, of 7 s, or 4 s for `fernhollow`. Each checked one answer. The host took 1.8% during `wire`. A cell has tokens/s and the p99 gap.

| Users | 25 | 100 | 200 | 400 | 800 |
|---|---|---|---|---|---|
| `fernhollow` | 14,464; 2.9 | 31,330; 5.1 | 38,692; 9.7 | 41,681; 14.3 | 43,248; 25.9 |
| `scale` | 375; 77 | 962; 119 | 1,326; 205 | 1,976; 223 | 2,026; 434 |
| `wire` | 138; 226 | 437; 245 | 735; 375 | 1,235; 358 | 1,347; 741 |

## Granite

`bench/compare_granite.py` gave these tokens/s. The two releases' texts were equal, and llama.cpp's were not checked. The prompt had about 2,150 tokens beside 0.13.1. Beside llama.cpp it had 460, or 53 on one thread.

| Threads | Program | One stream | The prompt | 32 streams |
|---|---|---|---|---|
| 30 | Old | 137.9; 139.9; 151.4; 110.7; 134.8 | 2,056; 2,485; 2,278; 1,873; 2,380 | 847; 918; 950; 694; 915 |
| | New | 170.7; 167.6; 172.3; 131.7; 172.3 | 2,366; 2,358; 2,492; 1,866; 2,131 | 1,023; 990; 1,032; 920; 867 |
| 1 | Old | 31.4; 31.1; 32.1 | 169; 156; 165 | |
| | New | 36.0; 36.5; 34.7 | 172; 174; 170 | |
| 8 | llama.cpp | 59.7; 64.4; 50.7 | 333; 332; 338 | 117; 112; 115 |
| | New | 149.0; 145.7; 137.4 | 1,246; 1,229; 1,183 | 465; 484; 482 |
| 1 | llama.cpp | 23.7; 23.1; 23.0 | 53; 52; 52 | |
| | New | 35.0; 35.6; 35.0 | 176; 174; 180 | |

On 30 threads two tries with llama.cpp gave no figure within 45 and 120 s. The prompt was not profiled. It gains the same 4% on one thread as on 30, so its miss lies in the kernels and not in the schedule.

### Guessing

`bench/speculation.py` ran each shape three times. Each cell gives old, then new with guessing off, then on. All three gave the same tokens. The requests are model-written and model-labelled.
`lone` had all 18 requests and `crowd` 54, cut at 160 tokens. The three runs of `far` ran side by side on ten cores each, with six requests cut at 80.

| Shape | Mixed work | Edits | Prose | p99 gap | Accepted of guessed |
|---|---|---|---|---|---|
| `lone` | 138.6; 168.0; 199.8 | 135.9; 166.0; 408.6 | 138.2; 170.8; 171.6 | 10.4; 8.4; 8.7 | 631 of 1,204 |
| | 146.3; 169.3; 208.1 | 146.5; 171.3; 531.7 | 150.8; 167.2; 176.8 | 9.3; 8.0; 8.7 | 735 of 1,482 |
| | 142.8; 170.1; 197.5 | 141.5; 174.1; 354.3 | 143.1; 172.3; 174.8 | 10.0; 7.7; 8.6 | 642 of 1,385 |
| `far` | 13.4; 14.7; 20.4 | 13.4; 14.4; 113.7 | 13.2; 14.4; 14.8 | 85.0; 74.8; 92.8 | 153 of 461 |
| | 13.4; 14.6; 24.4 | 13.4; 14.5; 79.8 | 13.3; 14.8; 14.5 | 86.0; 73.8; 90.4 | 214 of 642 |
| | 13.6; 14.7; 18.8 | 13.6; 14.5; 60.1 | 13.4; 14.7; 16.1 | 84.0; 73.9; 86.1 | 122 of 532 |
| `crowd` | 31.8; 36.0; 36.2 | 31.9; 35.9; 44.5 | 30.1; 34.0; 30.9 | 97.2; 77.5; 73.7 | 1,245 of 1,572 |
| | 30.9; 35.9; 36.1 | 30.6; 35.8; 44.8 | 29.6; 33.9; 30.7 | 99.3; 76.9; 76.9 | 1,263 of 1,602 |
| | 32.0; 36.3; 35.8 | 31.8; 35.9; 46.6 | 30.7; 34.7; 30.4 | 87.7; 75.8; 72.7 | 1,253 of 1,585 |

With 40 streams the gain is all the worker's: guessing by itself only moves a tenth of prose's rate to edits. At 2 ms it lengthens the p99 gap by a fifth, since two guesses in three fail.

## Each interface

`bench/interfaces.py` timed 50b491a9, with medians of five calls. Each cell gives old, then new. The first three rows give the range over streamed or not, and through a coordinator or the gateway.

| | Small | Large |
|---|---|---|
| Completions | 22 to 31; 23 to 36 | 516 to 553; 586 to 630 |
| Chat | 23 to 25; 24 to 32 | 530 to 557; 589 to 640 |
| Responses | 24 to 29; 25 to 34 | 526 to 555; 589 to 617 |
| `/tokenize` | 0.7; 0.7 | 147; 166 |
| A schema | 95; 97 | 112; 116 |
| `batch` | 114; 115 | **966; 1,772** |
| `plan` | 67; 64 | 264; 260 |
| `status` | 19; 21 | 42; 41 |
| `streams`, which is new | 20 | 87 |
| `import`, three calls | | 2,927; 2,504 |

A large lone request is 6 to 17% slower, which fits [parity's cost on one row](cost-of-the-fixes.md#one-thread). **The worst gap is `batch`, and it is not mended.** With 41f3dcbf, 2,000 such requests from 512 clients took:

| Three times on one cluster | Old | New | New without guessing |
|---|---|---|---|
| `moehub batch`, which sends keyed flex requests | 1,055; 860; 958 | 1,058; 1,759; 1,876 | 1,167; 1,801; 1,766 |
| `moehub bench`: plain | 655; 701; 697 | 834; 734; 828 | 766; 788; 831 |
| Keyed | 795; 808; 749 | 857; 844; 814 | 903; 882; 918 |
| Flex | 952; 847; 925 | 999; 1,001; 965 | 978; 1,020; 934 |

A cluster's first batch is level. Later ones cost half as much CPU again, in both workers and coordinators, so they are not waiting for a retry. Keys or flex alone do not do it. The cause was not found.

## Fetching weights, and faults

At 1 Gbit/s a worker fetched 116, 116 and 117 MB/s, and at 10 it fetched 569, 536 and 581, with a disk of over 2,000. That miss was not profiled again: [the earlier runs](weights-from-peers.md) blamed one thread.
The p99 gap of 24 streams went from 22.3 to 15.4, 25.0 to 20.4 and 16.8 to 22.9 at 1 Gbit/s. At 10 it went from 17.7 to 17.2, 21.6 to 18.3 and 21.8 to 22.0. Runs of 2 s cannot resolve a quarter, and they check no answer.

The manual's pauses are single runs of 50b491a9. A lone prompt of 28,000 tokens took 1.5 s there.

## Not measured again

The manual dropped these figures of 0.11.0 and other earlier builds. All are single runs of `fernhollow`.

| Script | Figure |
|---|---|
| `bench/crowds.py` | With ten times too many users, 851 streams kept 25 tokens/s, at a p99 gap of 36 ms |
| `bench/conversations.py` | Conversations computed 1.14 times the least positions, and agents 1.06 |
| `bench/faults.py all-workers` | Restarting every worker paused streams for 2.0 s |
| `bench/plain_clients.py upgrade` | A rolling upgrade paused clients for 359 ms |
