# What the fixes cost

Each [bug's entry](bugs/README.md) gives its own cost in availability and formats. This is the speed of all together, on the main job.

## 0.14.0

This adds the parity checks of [weights](parity-of-weights.md) and [cache rows](parity-of-rows.md), among other fixes. No fix was timed by itself.

- The main job shows no cost beyond the noise.
- `scale` with 8-bit experts is unsettled. Its median rate was 6% lower on a quiet host, where the ranges overlap, and 24% lower on a busy one.
- `scale` with 4-bit experts was 13% faster on the quiet host. The busy one neither confirms nor refutes that.
- **One thread pays well over the aim of 5%.** A narrow or wide product of one row takes 15 to 17% longer, and `fernhollow`'s layers 9 to 23%.

0.13.1 is 4f246f8c. The builds took turns, the old one first, on two virtual machines of 32 AMD EPYC cores with AVX2 (Zen 3: family 25, model 1).
Each pair had fresh clusters and its own seed, and each build used its own client. The tables have every run, in order.
**Stolen** is the share of the processors' time that the host took, from a cluster's start to its end.

No request failed or was refused, and no run had a violation. The main job compared 32 answers a run with the reference, and the other clusters one.

### Clusters on a quiet host

0.14.0 is 76ccd4ec here, some fixes before the release. The main job is `bench/demo.py build/moehub --seconds 10`.
`scale` is [the real job at a sixteenth of its size](../docs/reference/performance.md#real-size), for 15 s. A separate script drove it, so expect somewhat other figures from `bench/real_size.py`. The seeds were 71001 to 71003.

| Load | Build | Tokens/s | Median gap, ms | p99 gap, ms | Longest pause, ms | Median first token, ms | Its p99 | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| The main job | 0.13.1 | 44,487; 46,089; 45,111 | 8.9; 8.6; 8.8 | 14.5; 12.7; 13.8 | 35; 29; 34 | 106; 99; 101 | 218; 221; 214 | 0.16; 0.04; 0.08 |
| | 0.14.0 | 45,577; 44,867; 43,074 | 8.8; 8.8; 9.2 | 12.5; 12.9; 13.4 | 27; 38; 29 | 99; 92; 103 | 185; 163; 256 | 0.01; 0.05; 0.08 |
| `scale`, 4 bits | 0.13.1 | 1,641; 1,663; 1,691 | 244; 244; 234 | 285; 272; 264 | 324; 305; 322 | 836; 754; 741 | 1,062; 1,445; 1,192 | 0.03; 0.06; 0.06 |
| | 0.14.0 | 1,878; 1,904; 1,796 | 215; 212; 224 | 248; 246; 256 | 277; 280; 287 | 664; 676; 750 | 1,144; 1,075; 968 | 0.01; 0.01; 0.01 |
| `scale`, 8 bits | 0.13.1 | 1,746; 1,798; 1,797 | 227; 223; 225 | 279; 262; 260 | 295; 305; 270 | 721; 729; 848 | 1,007; 1,001; 1,208 | 0.11; 0.02; 0.02 |
| | 0.14.0 | 1,694; 1,799; 1,693 | 234; 221; 236 | 266; 251; 268 | 346; 292; 294 | 713; 668; 717 | 941; 979; 981 | 0.01; 0.01; 0.03 |

All of the main job's ranges overlap, and its median rate is 0.5% lower. Three pairs cannot show a cost of a few percent.
With 8 bits the rates and gaps overlap too, but two of the three new runs were slower than every old one.

With 4 bits the rates and gaps do not overlap. The gain was not expected, and its cause was not looked for.
A product now reads again only the blocks that have fractions, which may explain it. But the single products below show no gain.

### Clusters on a busy host

0.14.0 is 46755876 from here on, which also checks the tables that arrange lanes. The lone stream is the main job with `--users 1 --warmup 1 --seconds 4`. The seeds were 72001 to 72004.

| Load | Build | Tokens/s | Median gap, ms | p99 gap, ms | Longest pause, ms | Median first token, ms | Stolen, % |
|---|---|---|---|---|---|---|---|
| `scale`, 4 bits | 0.13.1 | 1,110; 1,268; 1,584; 1,297 | 322; 293; 255; 289 | 594; 741; 291; 430 | 597; 767; 329; 518 | 1,130; 897; 1,057; 983 | 3.1; 2.2; 0.1; 3.4 |
| | 0.14.0 | 1,349; 1,399; 1,480; 1,455 | 291; 279; 272; 283 | 381; 395; 311; 315 | 442; 498; 339; 335 | 913; 1,020; 1,073; 840 | 1.6; 1.8; 0.4; 0.9 |
| `scale`, 8 bits | 0.13.1 | 1,429; 1,401; 1,533; 1,584 | 283; 283; 264; 252 | 324; 319; 303; 303 | 400; 344; 346; 322 | 848; 1,106; 815; 987 | 0.5; 0.8; 0.4; 0.8 |
| | 0.14.0 | 794; 1,403; 1,058; 1,191 | 410; 285; 356; 315 | 872; 391; 623; 578 | 889; 412; 634; 589 | 1,540; 836; 1,286; 963 | 8.3; 0.9; 2.4; 4.0 |
| A lone stream | 0.13.1 | 759; 772; 751; 734 | 1.28; 1.28; 1.29; 1.29 | 2.06; 1.63; 1.69; 1.80 | 74.6; 4.6; 4.9; 5.0 | 112; 74; 71; 150 | Under 0.1 |
| | 0.14.0 | 736; 691; 719; 734 | 1.29; 1.38; 1.31; 1.30 | 1.78; 1.87; 1.80; 1.70 | 5.1; 4.6; 5.0; 5.1 | 121; 153; 82; 124 | Under 0.1 |

The rate of `scale` follows the stolen time here. With 8 bits, the three slow new runs lost 2.4 to 8.3% of their time, and the one pair that lost alike had the same rate.
That suggests the host, but does not clear the new build. With 4 bits the old build lost more in three pairs. In the quietest pair the new build was 7% slower.

A lone stream's median rate is 4% lower. The ranges just overlap, but the new build was faster in no pair, so a small cost is likely. Its first tokens are too few to compare.

### One thread

These ran on one core of the busy host, with no stolen time. They compare no results with the reference. `kernel_shapes` was changed to print one more digit.

    kernel_shapes --tables products --rows 1 12 --rounds 11
    kernel_bench --presets fernhollow --streams 100 --decode-rows 1 32 --prompt-rows 32

| Product, G multiply-adds/s | 0.13.1 | 0.14.0 | Time added to the median | The ranges overlap |
|---|---|---|---|---|
| One row: narrow | 15.9; 15.1; 15.4; 16.2 | 13.8; 13.0; 13.3; 14.3 | **15%** | No |
| Wide | 14.2; 13.3; 13.8; 14.3 | 12.2; 11.6; 11.8; 12.6 | **17%** | No |
| 8 bits | 17.0; 16.0; 16.0; 16.8 | 16.4; 15.3; 15.6; 16.8 | 2% | Yes |
| 4 bits | 33.4; 33.0; 33.1; 33.2 | 33.1; 31.6; 31.9; 34.1 | 2% | Yes |
| 12 rows: narrow | 89.6; 80.8; 88.1; 89.6 | 85.4; 81.3; 85.3; 86.6 | 4% | Yes |
| Wide | 68.7; 66.1; 68.8; 66.4 | 67.0; 65.7; 66.1; 66.2 | 2% | Yes |
| 8 bits | 85.1; 84.3; 84.9; 84.9 | 81.0; 80.7; 81.2; 81.6 | 5% | No |
| 4 bits | 106.9; 107.1; 108.0; 105.8 | 104.1; 102.1; 103.7; 104.5 | 3% | No |

| `fernhollow`, us a token | 0.13.1 | 0.14.0 | Time added to the median | The ranges overlap |
|---|---|---|---|---|
| Decoding one stream | 224; 219; 220; 227 | 279; 268; 288; 260 | **23%** | No |
| Decoding 32 | 133; 128; 129; 139 | 152; 150; 163; 146 | **15%** | No |
| A prompt in pieces of 32 | 91; 92; 87; 97 | 102; 99; 113; 98 | **9%** | No |
| The head and sampling, one row | 11.8; 12.6; 8.4; 11.6 | 13.0; 18.2; 11.9; 16.5 | 26% | Yes |

Only the 8-bit and 4-bit products fetch during their check, and only they stay near the old speed at one row. The same for narrow and wide ones is worth a trial on AMD, as is [XORing a product's own loads](parity-of-weights.fused.patch).
The main job's rate does not show the layers' cost. A small cluster that is limited by its arithmetic probably would.

Products on 30 threads gave no figure: all eight runs, of both builds, were cut off by the 15 s allowed. Not timed: AMD with AVX-512, `slice`, keyed or limited requests, gateways and loading.

## 0.13.1

The method is that of 0.13.0 below, and the build is ed46b192 for the main job and 8abab2b4 for the keyed requests, some small fixes before the release. No request failed, and every checked answer matched.

| Load | Build | Tokens/s | p99 gap, ms | Median first token, ms | p99 first token, ms |
|---|---|---|---|---|---|
| The main job | 0.12.0 | 48,024 to 50,698 | 11.8 to 12.7 | 92 to 99 | 175 to 204 |
| | 0.13.1 | 48,210 to 50,437 | 12.9 to 14.3 | 93 to 105 | 182 to 283 |
| Short keyed requests | 0.12.0 | 44,679 to 49,162 | 17.4 to 19.5 | 68 to 76 | 141 to 157 |
| | 0.13.1 | 47,209 to 49,461 | 17.5 to 20.6 | 83 to 88 | 151 to 209 |

All overlap but the main job's p99 gap, which is a tenth longer, and a keyed request's median first token, which is 12 ms later. Schemas, keyed lists and long chains of follow-ups changed too, and were not timed.

## 0.13.0

`bench/demo.py build/moehub --seconds 6` ran three times with each build in turn, on an otherwise idle machine of 32 AMD EPYC cores. The short requests add `--seconds 4 --traffic keyed --prompt-tokens 50 --max-tokens 50`.
0.13.0 is b9d1c5f9 here, a few small fixes before the release. No request failed, and the 32 answers that each run checked matched the reference.

| Load | Build | Tokens/s | p99 gap, ms | Median first token, ms | p99 first token, ms |
|---|---|---|---|---|---|
| The main job | 0.12.0 | 41,785 to 44,061 | 12.5 to 13.9 | 96 to 107 | 202 to 287 |
| | 0.13.0 | 39,936 to 44,809 | 13.7 to 14.3 | 95 to 102 | 166 to 178 |
| Short keyed requests | 0.12.0 | 43,877 to 48,296 | 15.7 to 18.6 | 63 to 69 | 134 to 153 |
| | 0.13.0 | 43,593 to 47,684 | 18.6 to 20.0 | 77 to 86 | 159 to 181 |

The rates overlap, with the main job's median 3% lower, and its p99 gap 4% longer. A keyed request's first token is about 19 ms later, partly since its attempt is saved first. No fix was timed by itself. Lists, follow-ups, erasures and gateways were not timed.

## 0.8.0 and 0.9.0

`bench/demo.py build/moehub --seconds 15` ran three or four times with each build in turn, on an otherwise idle machine of 32 AMD EPYC cores. No request failed or was refused, and every answer that was checked matched the reference.

| Build | Tokens/s | p99 gap, ms | Median first token, ms |
|---|---|---|---|
| 0.7.0 | 41,543 to 42,802 | 13.4 to 13.7 | 101 to 104 |
| With the fixes, but for [the wiping of workers](bugs/erased-prompt-stays-in-worker-memory.md) | 40,933 to 42,695 | 13.6 to 13.9 | 107 to 108 |
| 0.7.0, on a noisier host | 35,074 to 43,155 | 13.4 to 17.5 | 105 to 123 |
| With the wiping too, on that host | 39,115 to 41,771 | 14.3 to 15.4 | 110 to 122 |
| 0.7.0, on a third host | 37,990 to 40,866 | 14.5 to 15.6 | 111 to 121 |
| With the later fixes too, but for logged cancels, on that host | 39,251 to 41,008 | 14.1 to 14.8 | 109 to 119 |
| 0.7.0, on a fourth host | 32,271 to 39,379 | 14.4 to 18.3 | 114 to 127 |
| With most of 0.9.0's fixes, on that host | 35,522 to 38,577 | 14.7 to 16.5 | 119 to 137 |

The rate fell by under 2% in the first pair, which is inside the spread of the runs. The first token is about 4 ms later, probably for the round trip that reserves cache room. The other pairs show no cost, but are too noisy for one of a few percent. In the third, the p99 of the first token was 221 to 289 ms, against 183 to 229, and in the fourth 223 to 258 against 207 to 238.

Not measured: keyed requests, the second sync of cancels and erasures, calls to large experts, a lone coordinator's second sync, imported models' attention, and wiping with large models.

## 0.10.0

The same script against 0.9.0, in turn, on two otherwise idle machines of 32 AMD EPYC cores with AVX2 (family 25). Every run compared 32 answers with the reference and had no violation, failure or refusal.

| Runs of each | Build | Tokens/s | Median | p99 gap, ms | Median first token, ms | Its p99 | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| 4 of 15 s, before schemas | 0.9.0 | 38,651 to 42,849 | 39,357 | 13.6 to 14.8 | 104 to 120 | 197 to 223 | 48 |
| | 0.10.0 | 36,743 to 39,800 | 38,029 | 14.4 to 15.4 | 118 to 124 | 200 to 262 | 48 |
| 6 of 10 s | 0.9.0 | 35,910 to 40,051 | 36,934 | 14.5 to 15.9 | 107 to 121 | 169 to 295 | 37 |
| | 0.10.0 | 34,568 to 43,985 | 37,066 | 13.1 to 16.3 | 108 to 132 | 193 to 360 | 69 |

The first set suggested a loss of 3%, so the second was run; it shows none. The rate and the gap are within the noise. Two smaller costs are probably real:

- The first token's p99 was later in 8 of the 10 pairs. A prompt of over 128 tokens now takes a round trip more, [to hold its prefix](cached-tokens.md).
- On one thread, `kernel_bench` took 96.8 to 100.0 us for a prompt's token against 94.3 to 97.3, and more in all six pairs. The cause was not looked for; gains and scales are now 32 bits wide in every arithmetic.

Not measured: limited keys, whose messages now take three paths; keyed requests; and `DELETE`, which now asks every group.
