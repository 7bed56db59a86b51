# Fetching for the small model

## The problem

With the parities of [rows](parity-of-rows.md) and [weights](parity-of-weights.md), the Fernhollow run made 0.945 times the rate of 0.13.1. Short attention was the suspect.

Profiles of both releases on seven workers showed no single cause. Small experts took 29 to 32% of the workers' time, long attention 12 to 14% and windows 9%. What was new came to about 4% in pieces of under 1%:
the second reading of long contexts (0.7), `parity_of` (0.6), the products' checks (0.5), and the exports' offsets, exponents and parities. So the aim became to gain wherever the time is.

## Method

Each variant of the kernels is a library. Threads that each have eight layers and 160 streams of 1,000 to 3,000 positions run the same variant for 30 ms, and then the next.
Figures are ticks of 2.6 GHz for a row and a layer, from single runs on a shared, busy Zen 5. Only those of one line compare.

| Eight decoding rows | Before | After | Of which experts, before; after |
|---|---|---|---|
| AVX-512, 15 threads, a prototype with the same fetching | 8,086 | 7,624 | 3,159; 2,777 |
| 6 threads | 5,796 | 5,583 | 1,949; 1,734 |
| AVX2, 6 threads | 9,338 | 9,257 | 2,921; 2,784 |

| A prompt's 128 rows, 2 threads | Before | After | Of which experts |
|---|---|---|---|
| AVX-512 | 2,452 | 2,494 | 881; 902 |
| AVX2 | 6,326 | 5,875 | 2,798; 2,480 |

## Options

| Change | Its part's time, over that without it | Kept |
|---|---|---|
| Fetch four experts a line at a time, not eight lines of each in a burst | 0.93 on 1 and on 15 threads; 1.03 once on 4 | yes |
| Add two vectors of weights to the parity at once. GCC had made a tree of a loop's XORs, and spilled the weights | 0.96 to 0.97 | yes |
| AVX2 takes no parity of an expert that a later visit reads again | 0.91 in prompts | yes |
| Long attention with heads of 16 fetches non-temporally on AMD, as windows do, so that weights stay in the last-level cache | Experts 0.97 on 15 threads; attention the same | yes |
| It fetches 8 and 16 KB ahead, not 4 and 8 | 0.97 | yes |
| A product fetches all of a later panel's header, with the new seal | Within the noise | yes |
| Experts into the second-level cache; not fetched at all | 1.21; 1.47 | no |
| Touch each expert's pages early, for their addresses | 0.97 to 1.07 | no |
| Stay 2, 4 or 10 more experts ahead | 1.01; 1.03; 1.05 | no |
| Long attention asks once; fetches whole pages in order; 16 and 32 KB ahead | 1.17; 0.97 to 1.05; 1.09 | no |
| [A kernel for full windows](fetching-for-the-small-model.windows.patch), with constant loops and even fetching | 1.01 decoding, 0.97 in prompts | no |

**The guess that windows waste their time on bookkeeping was wrong.** Their profile is flat: a third is the values' products, and the rest is spread over the softmax and its chains of reductions.

With its rows at hand, long attention takes 840 ticks. From memory it takes 1,020 on one thread of a quiet machine, and 2,150 on 15 threads, which then read about as much as the machine can deliver.
So more must come from fewer bytes, which means larger batches, and not from the kernels.

## The clusters

These are half-size runs against 0.13.1, on 16 cores of a machine whose other 16 were busy, with no answer checked. The newer builds have other changes too. Each figure is one pair, new over old.

    bench/compare.py OLD NEW --no-perf --up='--workers 7' --bench='--users=200 --ramp=1 --seconds=2.5 --check=0'

| Layout | Tokens/s | p99 gap |
|---|---|---|
| Default | 0.97; 1.05; 1.08; 1.00; 0.79; 1.13; 0.96; 0.93; 1.03; 0.97; 0.91; 1.03 | 0.60; 0.67; 1.22; 1.20; 0.37; 1.30; 1.35; 0.95; 0.77; 0.90; 1.11; 0.33 |
| Their geometric mean | 0.985 | 0.82; the median is 0.93 |
| `per-layer` | 1.03; 0.99 | 0.88; 1.03 |
| `mixed` with `spans=1` | 1.08 | 0.96 |
| The same with three workers on six cores | 0.80; 1.04 | 1.05; 0.55 |

**These runs cannot show whether the loss is won back.** The default layout's rate has a 95% interval of about 0.93 to 1.04. In its last three sets of pairs the workers spent 1.00, 1.03 and 1.07 times the processor time on a token,
so part of the loss probably remains. To settle it needs the whole run on a quiet machine.
