# Products unpack in registers, and fetch to suit the processor

## The problem

With AVX-512, 4-bit products of 8 to 40 rows reached 48 to 57% of the multipliers' peak, and 8-bit ones about 70%. The gains of [even fetching](even-fetching.md) had not shown in `scale`'s workers of two cores.

**On Zen 5 that round of changes had made products 5 to 20% slower than 0.13.1's. They are now 1.0 to 1.4 times as fast as before, with the parity check kept. Against 0.13.1, which has no check, 4-bit products with AVX-512 gain 1.0 to 1.3, and the others are about level.**

## Method

Each variant is one instruction set's kernels built as a library. One program loads them all, compares their outputs, and gives each 2 ms in turn. A figure is the median ratio of 15 or 31 turns, on one thread with weights from 300 MB.
"Old" is 9e852428. The machine had 32 virtual cores of a Zen 5, and was busy with other work. A core multiplies at 445 G/s while its other hyperthread rests, and 30 threads at 300 each. Rates wandered by half, and ratios by about 3%.
**No Intel processor and no other AMD one was at hand.**

## Why the last gains did not show

They were tuned on a Xeon and a Zen 3. On Zen 5 they were a loss, mostly from fetching into the second level. And the products' inner loops are a small part of a worker of two cores.
This is `perf record` of `real_size.py --shape scale --workers 3`, after only the first change below:

| Share of the workers' cores | % |
|---|---|
| Inner loops: 4 bits; 8 bits | 17; 10 |
| Rescaling; outliers; factors and starting sums; staging; headers; fractions | 2.0; 1.8; 1.8; 1.5; 0.9; 0.5 |
| Quantizing; SwiGLU; norms | 2.8; 2.5; 0.9 |
| Copying, clearing and adding rows | 7.6 |
| Sampling over 50,272 logits | No function reached 0.3 |
| Polling for work or messages, and Linux | Over 35 |

So even products that took no time would have left two thirds. Page faults took 0.4%.

## Each change by itself

Speeds are over the line before, unless noted. Matrices have 640 inputs.

| AVX-512, 4 bits | 1 row | 4 | 8 | 12 | 18 | 24 | 40 |
|---|---|---|---|---|---|---|---|
| Passes of up to 12 rows, each unpacking in registers, over old | 1.12 | 1.10 | 1.08 | 1.06 | 0.94 | 0.92 | 0.91 |
| The same with one look-up for a code and its factor, over old | 1.14 | 1.13 | 1.19 | 1.15 | 1.05 | 1.05 | 1.02 |
| And outliers row by row, with their sums in registers, over old | 0.97 | 1.25 | 1.25 | 1.21 | 1.10 | 1.10 | 1.09 |
| Outliers before the last pass instead of the first | 1.02 | 1.01 | 1.00 | 1.04 | 1.03 | 1.02 | 1.01 |
| Fetching into the first level | 1.11 | 1.28 | 1.33 | 1.06 | 1.06 (16 rows) | 0.98 | |
| **All, over old** | 1.11 | 1.24 | 1.41 | 1.37 | 1.24 (16 rows) | 1.20 | |

The lines are from different runs, and the fifth from a noisy one: with eight threads it gained 1.01 to 1.11. Eight-bit products gained 1.03 to 1.06 from the longer passes, and 1.04 to 1.17 from the first level.
With AVX2 the first level gave 1.0 to 1.15, the more the fewer the rows. The Xeon had lost a tenth that way, so the level now follows the processor's maker.

| Other changes | Gain |
|---|---|
| Rescaling without clamps, where a bound shows that nothing saturates | 1.0 to 1.4 in that step, which is up to 1.07 in a product |
| The step for outliers is sought among 64 peaks first: Quantize of 640 values; of 2,560 | 1.14; 1.47, and with AVX2 1.28; 1.47 |
| Mix takes three stages a pass, and negates by a mask | 1.22; 1.35, and with AVX2 1.31; 1.45 |
| Those, and a norm's root from a double: Norm with Quantize | 1.15 to 1.29 |
| Light blocks (below), AVX2 with normal weights: 8 rows; 24; 64 | 1.07; 1.10; 1.12 over old, where it had been 1.03. An earlier run had 1.04 |
| AVX2 widens its sums in place | 1.03 |

## Against 0.13.1

Its kernels ran in the same program, with their headers padded to the new size. These are speeds over theirs, before and after, from one run.

| | Threads | 1 row | 4 | 12 | 18 | 40 |
|---|---|---|---|---|---|---|
| AVX-512, 4 bits, 2,560 inputs | 1 | 0.85; 1.26 | 0.91; 1.28 | 0.91; 1.13 | 0.93; 1.01 | 0.94; 0.94 |
| | 6 | 0.83; 1.03 | 0.93; 1.12 | 0.93; 1.12 | 0.92; 1.05 | 0.91; 1.02 |
| 640 inputs | 6 | 0.79; 1.07 | 0.87; 1.02 | 0.88; 1.10 | 0.91; 1.09 | 0.93; 1.00 |
| 8 bits, 2,560 inputs | 1 | 0.85; 1.02 | 0.91; 1.02 | 0.81; 1.02 | 0.92; 1.00 | 0.93; 1.02 |
| AVX2, 4 bits, 2,560 inputs | 1 | 0.80; 0.95 | 0.85; 0.97 | 0.91; 0.99 | 0.95; 0.99 | 1.02; 1.04 |

With 8 rows of 8 bits AVX-512 had only 0.87 to 1.06. The gain with many 4-bit rows is smaller here than above. The likely cause is busy hyperthreads, beside which the count of instructions matters more than that of multiplications. Unpacking once for all rows has a fifth fewer, and may be worth having again from about 30 rows.

Whole programs include the schedule's and attention's changes. On 8 threads, `layer_bench --expert-bits 4 --layers 4` gained 1.05 and 1.08 in two pairs, and with AVX2 1.19 and 1.05.
For Granite, both programs computed at once on one core, without guessing. These are ratios of the computing threads' processor time, not of waiting:

| | AVX-512 | AVX2 |
|---|---|---|
| One stream; the first cell is from before the last three changes | 1.03, 1.02, 1.01, 1.03 | 1.10, 1.10, 1.15 |
| A prompt of 2,000 tokens, or with AVX2 1,000 | 1.37, 1.07, 1.39 | 1.04, 1.18, 1.02 |

## One look-up

`vpermb` takes the low six bits of each byte: four are the code, and two name the factor. A *key* holds those two above a mask for the code, so one `vpternlogd` makes the index, and a fraction's key of 0 gives the weight 0.
That is 5 instructions for 128 weights instead of 9, and none needs a multiplier. It suits factors of 0, 1, 2, 4 and 8, which are MXFP4's. Each run of blocks makes its keys once, and finds out then whether it suits. So the layout in memory is as it was.

Other factors, and processors without VBMI, still multiply. Each pass now repeats that, so with 18 rows or more it had 0.93 to 0.97 of the old speed before the change of fetching. By count an Intel processor without AMX, whose two ports do all the work, loses up to an eighth with 64 rows. That is a prediction.

## Light blocks

AVX2 adds four products of int8 weights in 16 bits, because eight could overflow. But a dot product is at most the product of two lengths. Packing marks each block in which no eight weights are longer than 216, and staging moves inputs to the extras until no eight are longer than 151.

| Bound on the weights | 200 | 208 | **216** | 224 | 232 |
|---|---|---|---|---|---|
| Granite's light blocks, % | 34 to 78 | 66 to 91 | 84 to 96 | 95 to 99 | 98 to 100 |
| Inputs for each extra, in normal rows of 1,024; 150 without | 137 | 127 | 114 | 99 | 84 |

Synthetic weights are too heavy, and take the old loop. A flag for the whole panel would need a bound of about 245.

## What was not kept

| Option | Result |
|---|---|
| A branch between the two levels of fetching, in the inner loop | 0.6 to 0.8, since GCC spilled the sums. Each pass is compiled for both instead |
| Inputs as memory operands, for every third row; every second; all | 1.00; 0.99; 0.82 to 0.96 |
| Runs of 10 blocks for a lone 4-bit row; of 20 or 40 for many rows | 0.82; 1.00 to 1.02 |
| No fetching while rescaling | 0.86 to 0.90 with 18 rows |
| Fetching the outputs' lines before they are stored | 0.98 to 1.00 |
| Reading two or four panels side by side, in a bare loop | 0.8 to 1.0 |
| Winograd's inner product, Strassen's, or tables of inputs, with AVX2 | Not built. By count none saves an instruction, or the sums of inputs need a ninth bit |

Two guesses were wrong. One was that unpacking held the 4-bit products back. The passes alone now run near the peak, but one input in 128 is an outlier, and those took a quarter as long as all the rest. A 512-bit store costs more than the arithmetic of an outlier. They still take an eighth.

The other was that a lone row had much to gain. On Zen 5 a bare loop reads 31 to 32 GB/s, and 0.13.1 already reads Granite's weights at about 29.
