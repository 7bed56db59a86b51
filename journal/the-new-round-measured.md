# The new round, measured

Each part of the new round had been timed alone, mostly on a shared machine. These runs compare the whole with 0.13.1 (4f246f8c). **Every floor for the rate and the gap was missed.**

| New over old | Pairs | Tokens/s | p99 gap | Median first token |
|---|---|---|---|---|
| `wire` | 6 | 1.23 (floor 1.4) | 0.82 (floor 0.72) | 1.28 (at most 1.5) |
| `scale` | 6 | 1.06 (floor 1.25) | 0.96 (floor 0.8) | 1.19 (at most 1.5) |
| The Fernhollow run, default layout | 2 | 0.92; 0.83 (floor 1) | 0.98; 1.10 (floor 1) | 0.92; 1.12 |
| `slice` | 2 | 1.03; 1.03 (floor 1.2) | 0.78; 0.93 | 0.92; 0.91 |
| `layer_bench`, speed | 2 | 0.97; 1.20 (floor 1.15) | | |

The first two rows are ratios of medians, and the others give each pair. Both machines were virtual, with 32 AMD EPYC cores, and **had only AVX2**. Nothing here says what AVX-512 or AMX gain.
Large experts had 4 bits, and ran as `mixed` in one stage. The two runs of a pair had the same seed and the newer client, and the old program always went first.

## `wire` and `scale`

The new program was c1c30e2a. Each run lasted 14 s after 6 s of warm-up, and had one answer checked. None was wrong, and no request was refused or failed. At most 0.1% of the time was stolen.
A stand-alone script sent the load. These commands run the same shapes, with other prompts:

    bench/real_size.py build/moehub OLD/moehub --shape wire --turns 6 --seconds 14     # or scale

Each cell gives old, then new. Times are in ms.

| Shape | Seed | Tokens/s | Median gap | p99 gap | Median first token | p99 first token |
|---|---|---|---|---|---|---|
| `wire` | 731401 | 1,135; 1,385 | 352; 281 | 406; 322 | 1,073; 1,393 | 1,465; 1,483 |
| | 731402 | 1,135; 1,330 | 352; 299 | 391; 332 | 1,098; 1,376 | 2,059; 1,609 |
| | 731403 | 1,106; 1,299 | 360; 303 | 397; 338 | 1,098; 1,466 | 1,433; 1,891 |
| | 731404 | 1,133; 1,441 | 352; 272 | 395; 315 | 1,130; 1,409 | 1,698; 1,874 |
| | 731405 | 1,133; 1,413 | 350; 276 | 389; 324 | 1,057; 1,376 | 1,128; 2,695 |
| | 731406 | 1,163; 1,441 | 346; 279 | 387; 319 | 1,049; 1,376 | 1,385; 1,755 |
| `scale` | 731401 | 1,784; 1,926 | 224; 202 | 256; 266 | 729; 803 | 1,132; 1,150 |
| | 731402 | 1,810; 2,008 | 221; 198 | 250; 229 | 692; 897 | 1,076; 1,775 |
| | 731403 | 1,900; 1,840 | 215; 211 | 242; 251 | 647; 836 | 884; 1,717 |
| | 731404 | 1,787; 1,983 | 225; 202 | 262; 228 | 684; 651 | 942; 1,090 |
| | 731405 | 1,811; 1,869 | 222; 211 | 255; 245 | 856; 823 | 1,139; 1,153 |
| | 731406 | 1,842; 1,924 | 221; 203 | 251; 240 | 696; 963 | 925; 1,154 |

On `wire` every new run beat every old one in rate and gap. On `scale` the ranges overlap: one pair lost rate, and two had a longer p99 gap.

## The other runs

These are of e71c95b6, on a second machine whose speed wandered. Three pairs were planned, but time ran out before the third pair's new half.

    build/moehub up --dir DIR --rtt-ms 0.3 &
    build/moehub bench --dir DIR --warmup 2 --seconds 6 --check 1 --seed SEED
    build/layer_bench --expert-bits 4 --threads 30
    bench/real_size.py build/moehub OLD/moehub --shape slice --seconds 10 --check 0     # the same shape as the script's

| Seed | Stolen | Fernhollow: tokens/s | p99 gap | Median first token | `slice`: tokens/s | Median gap | p99 gap | Median first token | A layer, ms |
|---|---|---|---|---|---|---|---|---|---|
| 842501 | 0.1%; 0.1% | 36,534; 33,678 | 16.9; 16.5 | 125; 115 | 160; 166 | 305; 334 | 643; 502 | 2,015; 1,860 | 3.38; 3.49 |
| 842502 | 0.1%; 0.6% | 42,259; 35,045 | 14.5; 15.9 | 102; 115 | 166; 171 | 272; 338 | 528; 489 | 2,114; 1,925 | 3.72; 3.10 |
| 842503, old only | 1.5% | 29,769 | 19.6 | 151 | Cut short | | | | 3.91 |

- **The Fernhollow run was slower in both pairs.** The old program's own runs spread further than that, so two pairs neither prove a loss nor rule one out. Its checked answers were right.
- **`per-layer` gave no figure.** All five runs, old and new, ended silently, most likely at the script's limit of 25 s.
- No answer of `slice` was checked, since that was left for the third pair.

## What is left

One traced run of each shape on the second machine, of 8 s, with one answer checked:

    bench/real_size.py build/moehub --shape wire --warmup 5 --seconds 8 --trace wire.json

| Ms a round | `wire`, seed 765099 | `scale`, seed 252903 |
|---|---|---|
| Experts | 145 | 87 |
| The shared expert | 41 | 41 |
| Attention | 21 | 37 |
| The head; combining | 10; 2 | 11; 2 |
| Sending; receiving | 9; 13 | 8; 9 |
| Awaiting replies | 108 | 39 |
| Handing over; between rounds | 0.7; 0.6 | 4.5; 1.1 |
| **The round** | **351** | **240** |
| The roofline's round | 161 | 76 |
| Its arithmetic; reading; round trips | 63; 53; 116 | 61; 50; 15 |
| Tokens/s; share of the roofline | 1,183; 47% | 1,628; 31% |
| p99 gap | 391 | 279 |

Both are about 15% slower than the first machine's runs. The machine and the commit differ and the trace was on, and these runs cannot tell those apart.

- The time between rounds is gone. It was 25 to 29 ms in [the first trace](tracing-a-round.md), on another processor.
- `scale` computes for 177 ms, where the peak rate would need 61. That is 116 of the 164 ms above the roofline, so with AVX2 the kernels are the larger part of what is left.
- On `wire` the experts take 58 ms more than on `scale`, about one more reading of the weights (53). That fits the cost of two micro-batches. The workers still wait for 108 ms.
- The runner with the most rows holds up `wire`: two workers with over 1.4 times the rows were last in 59% of the layers' attention. On `scale` no worker was last in more than 18%.

## Emulating 16 servers

One run of 14 s each on the second machine, with one answer checked. **This is emulation**, of servers whose experts' kernels sustain 15 T multiply-adds/s. The floor was a p99 gap of 40 ms.

    bench/real_size.py build/moehub --warmup 5 --seconds 14 --emulate full     # or gpt-oss-120b

| Proportions | Seed | Stretch | Measured: tokens/s; p99 gap | Of the roofline | Emulated: median gap | p99 gap | Median first token |
|---|---|---|---|---|---|---|---|
| `full` | 659065 | 7.31 | 1,384; 326 | 55% | 39.0 | **44.6** | 574 |
| gpt-oss-120b | 29366 | 7.82 | 1,046; 412 | 37% | 47.7 | **52.7** | 583 |
