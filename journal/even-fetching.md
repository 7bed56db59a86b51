# Products fetch a line at a time, and check their own loads

## The problem

Version 4's products reached 41 to 75% of the nearer limit at 6 to 25 rows, and AMX was hardly faster than AVX-512 there. A lone stream lost to llama.cpp on Zen 4.
The [parity check](parity-of-weights.md) read every line a second time.

**With AMX, 4-bit experts of 14 to 27 rows are now 1.3 to 1.7 times as fast as before with AVX-512, and AMX is the default. AVX-512 gained about a tenth. AVX2 gained at most that, since it was already near its limit.**

## Method

Each variant is one instruction set's products built as a library. One program loads them all, compares their outputs, and gives each 2 to 4 ms in turn. A figure is the median ratio of 7 to 15 turns.
Weights come from 700 MB, or 2 GB with 30 threads. A product has 1,280 outputs and stages its rows, which have heavy tails. "Old" is df5e3a02, which has the parity check.

The Xeon is an Emerald Rapids with 32 virtual cores, which was busy with other work during the runs on one thread. Equal variants there differ by up to 10%. The Zen 3 was otherwise idle, and they differ by 3%.

## The limits

| For one core | Xeon | Zen 3 |
|---|---|---|
| Memory, GB/s; all 30 threads | 10 to 13; 150 to 175 | 18 to 23; 115 to 135 |
| AVX2's inner loop alone, G multiply-adds/s: 8 bits; 4 bits | 63; 100 | 104; 166 |
| AVX-512 | 310 | |
| AMX: four multiplications and their five loads, ns | 28, **or 125 while the other hyperthread is busy** | |

AVX2 needs three vector instructions for 32 products of 8 bits, and 17 for 256 of 4. The Zen 3 runs 3.25 such instructions a cycle and not four, whatever their order.
Loops of 2 x 4, 3 x 3, 4 x 2 and 6 x 2 rows and vectors all made 160 to 167. So only fewer instructions help there.

Beside a busy hyperthread, a tile's load and a multiplication each take about 14 ns, do not overlap, and cost the same for 6 rows as for 16. So the count of tile instructions matters, and not their sizes.
A load of lines that were stored just before takes four times as long. A block's distance cures that.

## The design

| Change | Why |
|---|---|
| Fetch into the second level | A bare loop on the Xeon reads 8.3 GB/s with no fetching, 9.8 into the first level and 11.3 into the second |
| One fetch among the instructions for each line, in every pass, in the rescaling, and in each group of rows | Bursts of 32 stalled, and memory rested between them |
| The last pass XORs what it loads | Outliers now come before that pass or use the unpacked weights, and blocks with fractions are copied first |
| AVX-512 unpacks in registers for up to 10 rows | The other rows then fill whole passes of 6. Before, 5 rows were passes of 4 and 1 |
| Tiles keep their sums for 10 blocks, as 2 x 2 above 16 rows, and unpack one block ahead | 8.8 tile instructions for a block and 16 rows instead of 10.6, and 8 KB of unpacked weights instead of 20 |
| Rescaling converts sums as it loads them, and AVX-512 rounds down as it adds | 13 instructions for a vector instead of 21 |
| AVX2 decodes a block before its rows, and takes 64 rows a group | It is simpler, and GCC no longer spills |

These are speeds over the old kernel of the same instruction set, on one thread, for 640 inputs and then 2,560. Only the first line of each group is one change alone.

| | 8 bits: 1 row | 6 | 19 | 4 bits: 1 row | 6 | 19 | 64 |
|---|---|---|---|---|---|---|---|
| AVX-512: the old kernel, fetching into the second level | 1.12, 1.10 | 1.11, 1.13 | 1.06, 1.04 | 0.99, 1.03 | 0.99, 1.11 | 1.05, 0.99 | 1.01, 1.01 |
| All but that | 0.96, 1.02 | 1.06, 1.05 | 1.16, 1.19 | 0.98, 1.02 | 1.02, 1.20 | 1.12, 1.08 | 1.11, 1.07 |
| **All** | 1.13, 1.15 | 1.15, 1.16 | 1.20, 1.17 | 1.10, 1.12 | 1.16, 1.34 | 1.08, 1.11 | 1.13, 1.01 |
| All, with no parity | 1.14, 1.10 | 1.14, 1.17 | 1.21, 1.23 | 1.06, 1.14 | 1.21, 1.35 | 1.25, 1.15 | 1.21, 1.07 |
| Zen 3: the old kernel, fetching into the second level | 1.00, 0.98 | 0.96, 0.99 | 0.99, 1.00 | 0.98, 1.02 | 0.99, 1.01 | 0.99, 1.01 | 1.00, 0.99 |
| **All** | 1.09, 1.17 | 1.03, 1.04 | 0.97, 1.00 | 0.97, 1.02 | 1.07, 1.07 | 1.01, 0.98 | 1.08, 1.03 |
| All, in the worst of three runs | 1.04, 1.05 | 1.01, 0.99 | 0.97, 1.00 | 0.97, 0.98 | 1.07, 1.04 | 1.01, 0.98 | 1.07, 1.03 |
| All, with no parity | 1.10, 1.13 | 1.07, 1.11 | 1.00, 1.03 | 0.94, 1.04 | 1.02, 1.07 | 1.01, 1.00 | 1.05, 1.05 |

On 30 threads of the idle Xeon, these are G multiply-adds a second for the old AVX-512, and speeds over that, in two runs with 2,560 inputs. With 640 they are much the same.

| Rows | 1 | 14 | 19 | 27 | 64 |
|---|---|---|---|---|---|
| 4 bits: old AVX-512 | 276, 279 | 2,613, 2,633 | 2,935, 3,087 | 3,298, 3,458 | 3,694, 3,830 |
| New AVX-512 | 1.04, 1.02 | 1.10, 1.10 | 1.08, 1.06 | 1.08, 1.05 | 1.02, 1.02 |
| Old AMX, in the first run | | 1.14 | 1.08 | 1.25 | 1.54 |
| **New AMX** | | 1.44, 1.33 | 1.46, 1.38 | 1.73, 1.73 | 1.89, 1.89 |
| 8 bits: old AVX-512 | 157, 148 | 1,852, 2,130 | 2,601, 2,489 | 3,389, 3,286 | 4,346, 4,505 |
| New AVX-512 | 1.02, 1.05 | 1.06, 1.03 | 1.08, 1.08 | 1.04, 1.04 | 1.09, 1.06 |
| **New AMX** | | 1.07, 1.07 | 1.02, 1.05 | 1.10, 1.09 | 1.65, 1.52 |

So up to 27 rows, 8 bits now run at 127 to 163 GB/s, which is memory's speed. With AMX, 4 bits run at 133 to 143 GB/s with 14 rows, and at 112 to 118 with 27. On 30 threads of the Zen 3, AVX2 gained 1.00 to 1.09.

Tiles begin at 8 rows. At 6 they are level with vectors from memory. From the cache, narrow and wide products of 6 rows have only 0.66 to 0.96 of their speed, and those of 12 to 64 rows have 0.9 to 1.8.

With AVX2 a lone narrow or wide row now fetches and checks in the same way. On the Zen 3 that took it from 13 or 14 G/s to 18 or 19, and from 12 to between 15 and 17. 0.13.1 had 15 to 16, and 13 to 14.

## A lone stream on Granite

One worker had one thread, and the five clusters ran side by side on the otherwise idle Xeon, once.

| | 0.13.1, AVX-512 | Now | AMX | 0.13.1, AVX2 | Now |
|---|---|---|---|---|---|
| Tokens/s after 30 tokens; after 2,000 | 20.9; 20.4 | 21.4; 21.5 | 21.4; 21.5 | 19.0; 16.7 | 20.5; 18.0 |
| The prompt of 2,000, s | 7.6 | 7.0 | 5.4 | 21.8 | 20.9 |

**The aim of 1.25 times for a lone stream is missed on this processor, and cannot be met on it.** The worker reads its weights at about 10 GB/s, where a bare loop read 10.7.
The aim came from a Zen 4, where the old bursts cost a third. No Zen 4 was at hand.

On the Zen 3, the program also had the schedule without a leader. These are all three runs of each. The builds ran side by side on one thread, and in turn on 30, with 0.13.1 first.

| | 0.13.1, one thread | Now | 0.13.1, 30 threads | Now |
|---|---|---|---|---|
| Tokens/s after 30 tokens | 26.6, 26.8, 26.1 | 29.7, 30.0, 28.6 | 113, 125, 115 | 139, 143, 125 |
| After 2,000 | 24.1, 26.9, 24.4 | 25.5, 31.0, 26.4 | 100, 107, 84 | 127, 122, 109 |
| The prompt of 2,000, s | 13.3, 13.1, 13.2 | 13.1, 13.2, 13.5 | 1.18, 1.06, 1.17 | 1.09, 1.09, 1.24 |

So with AVX2 a lone stream gains 1.11 on one thread and about 1.2 on 30, where the aim was 1.15. **A prompt gains nothing, and misses its aim of 1.1.** No answer was compared in these runs, and llama.cpp was not timed.

## AMX in a whole worker

These are on the idle Xeon with 30 threads, and with the schedule without a leader. Only `layer_bench` ran twice.

| | 0.13.1 | AVX-512 | AMX | 0.13.1, AVX2 | AVX2 |
|---|---|---|---|---|---|
| `layer_bench`, 4 bits, ms | | 2.87, 2.37 | 1.85, 1.88 | | |
| Granite's lone stream, tokens/s after 30 tokens; after 2,000 | 181; 134 | 193; 168 | 207; 182 | 147; 120 | 182; 144 |
| Its prompt of 2,000, s | 0.65 | 0.64 | 0.52 | 1.48 | 1.44 |
| A cluster of `scale` cut to 12 layers: tokens/s; p99 gap, ms | | 5,246; 89 | 5,248; 101 | | |

The last line is one run of 3 s for each, with different seeds. It shows no gain from AMX.

## What was not kept

| Option | Result |
|---|---|
| No fetching for a lone row | A bare loop on the Zen 3 reads 23 GB/s without and 19 with it. But a product has 0.6 to 0.9 of the speed. **The guess that fetching slows a lone row was right only for bursts** |
| [One look-up for a code and its factor](even-fetching.one-look-up.patch) | 1.02 to 1.11 with AVX-512 and 1.02 to 1.09 with AMX. It suits only MXFP4's factors and needs VBMI, so it would be a second copy of each kernel. It is the next thing to take |
| `vpermb` only to save the masks | 1.00 to 1.05, and 0.96 to 1.04 on 30 threads |
| Strips of 16 or 32 outputs, with 12 to 25 rows in registers | Not built. By count they have the same vector instructions as unpacking once for all rows, and outliers would be unpacked again |
| Runs of 5 or 20 blocks with tiles; unpacking two blocks ahead | Within the noise; 0.97 |
| AVX2 with runs of 1, 4 or 8 blocks, or unrolled | 0.87 to 1.04 on the Zen 3 |
| Decoding beside AVX2's first rows, with the check | 0.88 to 0.96 on the Zen 3. GCC copied the codes on the stack |
| AVX2's sums without their starting number | The loop alone gains 16%, but one input in 32 would be multiplied alone, which costs as much. Not built |
| AVX2's sums over four quads, bounded by the norms of weights and inputs | Counted at 1.13 for trained int8 weights, and nothing for synthetic ones. It needs a mark in each panel. Not built |

## Small models

`fernhollow`'s experts now XOR their own loads too, and test one parity for a whole job. Its other matrices read again, but test once for a product.
These are speeds over those of unchecked kernels, before and after, with 48 layers of weights:

| | 1 row | 4 | 12 | 32 |
|---|---|---|---|---|
| Experts, AVX-512 | 0.90; 1.00 | 0.90; 0.99 | 0.88; 0.99 | 0.84; 0.98 |
| Experts, Zen 3 | 0.91; 0.91 | 0.90; 0.96 | 0.90; 1.00 | 0.89; 1.00 |
| The same from the cache | 0.83; 0.84 | 0.79; 0.80 | 0.78; 0.85 | 0.81; 0.83 |
| The other matrices, AVX2 on the Xeon | 0.83; 0.84 | 0.91; 0.93 | 0.96; 0.97 | 0.98; 0.99 |
| Those with their own loads XORed, Zen 3, which was not kept | 0.80; 0.89 | 0.92; 0.84 | 0.96; 0.90 | 0.99; 0.94 |

All of `fernhollow`'s layers on the Zen 3 took 258 to 272 us for a lone token, against 267 to 281 before, and 145 to 149 for one of 32, against 149 to 163.
**That is still well above 0.13.1's [220 and 130](cost-of-the-fixes.md#one-thread).** With AVX2 the XOR is one more vector instruction beside three, so it is free only while memory is the limit.

## Attention

Version 4 now fetches a whole chunk ahead, into the second level, in steps of up to eight lines. These are speeds over the old kernel at 2,000 and at 32,000 positions, on one thread:

| | Two heads decoding | Eight | Eight, a prompt |
|---|---|---|---|
| AVX-512: the second level alone | 1.11, 1.08 | 1.06, 1.03 | 1.00, 0.76 |
| And a whole chunk ahead | 1.02, 1.09 | 1.02, 1.05 | 1.04, 1.04 |
| **And in small steps** | 1.08, 1.09 | 1.03, 1.08 | 0.99, 1.07 |
| The same on the Zen 3 | 1.03, 1.07 | 1.06, 0.94 | 1.07, 1.04 |
| With tiles, over the old AVX-512 | 0.82, 0.83 | 0.93, 0.92 | 1.38, 1.54 |

So tiles take only attentions with 16 queries or more, over more than 100 positions. Tiles lose at 32 positions even then.
The gain from fetching is small. One thread takes 2.3 ns a score from the cache and 3.0 from memory, and 30 threads wait for memory itself, where it is 1.00 to 1.09.
