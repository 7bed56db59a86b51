# Products read their weights again, and test their parity

## The problem

Weights were verified once, as they were read from their files. They then lay in memory for weeks. One flipped bit there gave wrong tokens, and wrong blocks that were kept and shared.
Nothing noticed. [Cache rows](parity-of-rows.md) had the same fault.

The check must come after the use and before the results leave, so a background scan is too late. It lies on the hot path, and the aim was to add at most 5%.

## Parity or sums

A prototype compared the two on an AMD Zen 4. A product's raw sums must add up to its column sums times its input, which would also catch a wrong multiplication.
But sums missed every flip in scales, biases and codes with fractions, and 33 of 9,995 in factors. They cost 1 to 9%. Parity missed none of 241,651 flips that changed an output.

## When to take the parity

The prototype XORed the weights as the *first* pass of rows loaded them. That misses a bit that flips before a later pass. It also misses one that flips before the outliers or the fractions
read their weights again. The next product would report the flip, but this one's tokens would have left.

So the parity is taken after the *last* read. `PanelCheck` reads each block again while it is still in the first-level cache. It knows nothing of how a kernel multiplies, so one class serves
vectors and tiles. A tile's load never passes through a vector register, so AMX has to read again in any case.

Fractions used to scan a whole panel after its sums. A product now notes which blocks have fractions as it passes them. It reads only those again, and checks them last.

| Where the parity word is kept | |
|---|---|
| One for a matrix | Threads and the split head multiply slices, which could not be tested |
| An array beside the matrix | One more pointer in every product, and one more cache miss |
| Spare bits of the scales | Every use of a scale would have to mask them |
| **A line of its own in each panel's header** | Slices and copies of experts need nothing new. The line's other 60 bytes name the matrix for the log |

## Method

The old and the new program each ran on the same core of an Intel Xeon, and took turns every one to three products. The host had 32 virtual cores and a load of 70 to 190.
A product had 2,560 outputs and inputs, and took its weights in turn from 640 MiB. A figure is the percentage of time added to 4f246f8c's, as the median of 45 to 120 pairs, or a third as many at 256 rows.

A second copy of the old program ran too. It differed from the first by up to 3 points at 1 and 12 rows. At 256 rows it differed by up to 10, and by 19 with AMX.
With the seals but no check, products differed by up to 4 points. No AMD processor was at hand. The prototype's reading again cost 8 to 25% at one row on Zen 4, and a core of Zen 5 reads memory
about three times as fast as one here. **So expect more on AMD than these tables show.** Many threads were not timed either.
[Later runs on Zen 3](cost-of-the-fixes.md#one-thread) bore that out for narrow and wide products of one row, which took 15 to 17% longer.

## Options

These are one row, and then 12, with AVX-512. Each group of lines is one run.

| | Narrow | 8 bits | 4 bits |
|---|---|---|---|
| Read again after each run of blocks | 8, 2 | 6, 4 | 4, 4 |
| And meanwhile fetch every eighth line, 16 KB ahead, into the second level | 5, 2 | 6, 3 | 5, 3 |
| The same 32 KB ahead | 7, 3 | 10, 6 | 6, 10 |
| | | | |
| Read again | 7, 4 | 6, 5 | 4, 4 |
| And meanwhile fetch a quarter of the next run, which that run asks for again | 8, 3 | 7, 5 | 4, 11 |
| The same with all of the next run | 9, 2 | 17, 21 | 17, 29 |
| | | | |
| Read again | | 4, 2 | 5, 8 |
| Move a quarter of the run's own fetching into the check | | 5, -5 | 2, 10 |
| Move half | | 9, -3 | 3, 12 |

The first guess was that memory rests during the check, and that any fetch would fill the gap. That was wrong. A fetch that is made twice costs more than the gap does.
With AVX2 the fetches into the second level raised 5% to 13% at 12 narrow rows.

Only moving fetches helped, and only with few rows. With AVX2 it raised 4% to 8% at 12 rows of 8 bits. So it is done only where one pass takes all the rows.
The next table has 1, 2 and 4 rows, in one run:

| | Read again | With the change |
|---|---|---|
| Moving a quarter: 4 bits, AVX-512 | 5, 4, 6 | -1, -2, 2 |
| 4 bits, AVX2 | 4, 5, 3 | 0, 5, 1 |
| 8 bits, AVX-512 | 4, 4, 4 | 5, 2, -2 |
| 8 bits, AVX2 | 7, 4, 3 | 6, -4, 4 |
| [XORing the product's own loads](parity-of-weights.fused.patch): narrow, AVX-512 | 6, 3, 2 | 7, 4, 0 |
| Wide, AVX-512 | 7, 2, 4 | 8, 3, 3 |

The second wrong guess was that XORing the product's own loads would be free, as the prototype found on Zen 4. On this Xeon it costs as much as reading again, so it was dropped.
Perhaps any instruction more for each line leaves fewer lines in flight. It is worth another trial on an AMD processor.

Wide products of 256 rows took 10 to 15% longer with AVX-512, though only one of their 43 passes checks. GCC had spilled more around the untaken branch.

| Wide, AVX-512 | 256 rows |
|---|---|
| A branch in every pass | 15 |
| A call that is not inlined | 12 |
| The branch at the top of the loop | 16 |
| The branch marked as unlikely | 11 |
| **A copy of the loop without the branch** | 5 to 6, when the old program differed from itself by 4 |

## The result

These are two runs, with 1, 12 and 256 rows:

| | AVX-512 | AVX2 | AMX |
|---|---|---|---|
| Narrow | 7, 5, 1; 7, 4, -2 | 4, 5, -7; 7, 4, -1 | 6, 3, -1; 6, 4, -3 |
| Wide | 4, 6, 7; 7, 3, 3 | 5, 0, 4; 7, 3, 2 | 7, 4, 1; 8, 2, 8 |
| 8 bits | 6, 3, 2; 5, 3, -4 | 4, 6, 4; 3, 2, 0 | 6, 6, -25; 6, 3, 1 |
| 4 bits | 0, 4, 2; -1, 3, -2 | -1, 1, -1; 0, 2, 0 | -1, 9, -1; -1, 4, 6 |

**One row of 8-bit weights misses the aim, at about 6%.** So do a few cells at 12 rows, in one of the two runs.

Whole models were timed on one thread, with 1, 12 and 96 streams that decode and draw their first few tokens. That includes small experts and the checks of gains and tables.
The first of these two runs was before the two changes above. Neither includes the check of cache rows.

| | AVX-512 | AVX2 |
|---|---|---|
| `fernhollow` | 10, 5, 5; 0, 1, 2 | 15, 6, -1; 8, 5, 0 |
| `medium` | 7, 6, 1; 7, 6, 4 | 8, 4, 3; 11, 3, 2 |

## Loading

A parity that is computed from the packed weights makes any earlier flip the truth. So does one that is computed just after the file's checksum.

| Option | |
|---|---|
| Pack, seal, and then verify the buffer again | A synthetic model would be generated twice. A flip in the packed copy would still be missed |
| **Take the parity before the checksum, and carry it through the packing** | Chosen |

The XOR of *bytes* does not depend on their order. Offsets, padding and widened signs come in pairs, and cancel. So the packed panels must have the parity of the stored tensors,
but for their codes and the mask of fractions. Synthetic weights give the parity of the values that they mean to store. A share of the head takes that of the whole, less the other rows'.
Before version 4 an embedding's rows are computed, so each is computed twice: once to store it, and once for its parity.

Loading four experts of `slice` from a folder took 55 to 58 ms of processor time, instead of 43 to 52. Its embedding and head took 470 to 540 ms, instead of 340 to 380.

The configuration is sealed before its fingerprint is taken, and its copies carry the seal. The compiler works out the parity of the fixed-point tables.

## Testing that the check comes last

A flip before the product cannot tell a check after the use from one before it. So one test protects a page of the matrix, and steps through every instruction that reads it.
It flips the byte that a chosen read is about to take, and the flip must be reported. These faults were planted in the AVX-512 kernels:

| Fault | Flips before the product | Flips between reads |
|---|---|---|
| Never test the parity | Caught | Caught |
| Check with the first group of rows | Missed | Caught |
| Check with the first pass over a narrow or wide panel | Missed | Caught |
| Add the outliers after the check | Missed | Caught |
| Check blocks before their fractions are added | Missed | Caught |
| Check a small expert before its last visit | Missed | Caught |

No test flips a bit in the table for logprobs, or in a table while a worker answers for a split head. On real processes both stopped their nodes.
Two tables of lanes [were left out at first](bugs/flipped-lane-table-changes-tokens.md).

## AMX on a real processor

These were the AMX kernels' first runs outside [an emulation](amx-without-amx.md). **Their bits are right.** 4f246f8c's kernels passed all of `kernels_test` unchanged.
With the check they also pass `model_test`, and serve the reference's answers in clusters of mixed instruction sets while nodes die.

These are microseconds for 4f246f8c's products, from the same two runs. The sets did not take turns, so the ratios are rough. Attention was not timed.

| | 12 rows: AVX-512 | AMX | 256 rows: AVX-512 | AMX |
|---|---|---|---|---|
| Narrow | 760 | 710 to 720 | 10,400 to 10,700 | 6,600 to 6,900 |
| Wide | 860 to 880 | 570 to 830 | 11,400 to 16,100 | 6,100 to 8,500 |
| 8 bits | 720 to 740 | 690 to 710 | 8,000 to 9,000 | 5,200 to 5,600 |
| 4 bits | 680 to 720 | 570 to 640 | 8,600 to 11,100 | 7,300 to 8,000 |

Twelve rows wait for memory with either, and 256 gain 1.2 to 1.9 times.

## The checks in 0.14.0

### Products

Each panel's header ends with a `Seal`, which makes the panel's parity zero and holds the matrix's name. A kernel must add every byte of a panel to a parity once, with its last read of that byte or after it.
Most load their last pass with `load_checked()`, and the rest read the bytes again with a `PanelCheck`. Both are in `vector/panels.inc`. `flipped_weights_test.cc` fails for a kernel that leaves a byte out or checks it too early.

In version 4 the check mostly adds [under 5%](even-fetching.md#the-design) to a product's time, and up to 7% with six rows of 8 bits on AVX2. Narrow and wide products pay [up to 7%](#the-result).
`fernhollow`'s small matrices pay [up to 10% from memory](even-fetching.md#small-models), and up to 25% with one row or from the cache. Seals add under 0.1% to the weights of `full`, and 2% to the experts of `fernhollow`.

### Cache rows

Every kernel of attention must check [the parities](../docs/internals/caches.md#flipped-bits) of the rows that it reads. It passes each tile to a `RowCheck`, from `vector/row_check.inc`,
after its last read of that tile. `flipped_attention_test.cc` fails for a kernel that leaves a tile out. Latent attention checks each chunk likewise, and `latent_twins_test.cc` tests that.

The check adds these percentages to attention's time. They are the range of three runs on one core of an Intel Xeon (Emerald Rapids), [in turn with unchecked kernels](parity-of-rows.md).

| | | Decoding at 128 | At 2,048 | A prompt |
|---|---|---|---|---|
| `fernhollow` | `avx512` | 7 to 8 | 5 to 13 | 1 to 4 |
| | `avx2` | 6 to 10 | 6 to 10 | 1 to 2 |
| Version 4 | `avx512` | 3 to 4 | 6 to 8 | Up to 1 |
| | `avx2` | 2 | 4 to 5 | Up to 2 |

All of `fernhollow`'s decoding takes 1 to 4% longer for it. The AMD figures for attention on this page are without the check.

### What is checked, and when

| What | Has a parity for | Is checked |
|---|---|---|
| A matrix, with its scales, biases, factors and codes | Each panel of 64 outputs | By each product, after its last read |
| Gains, sinks and preferences | Each vector | After each step that uses them |
| The embedding | Each token's row | On the copy that enters the first layer |
| RoPE's turns | The table | After each position's rotation |
| The tables in `fixed_point.cc`: those of the arithmetic, and those that arrange lanes | All together | After each step of a batch, each job of a split head and each draw |
| The table for logprobs | The table | After each use |
| The numbers in `config.json` that the arithmetic uses | All together | After loading, each step of a batch and the final norm |
