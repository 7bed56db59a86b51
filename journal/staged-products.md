# Products on staged rows

*AVX2's inner loops and the order of nibbles are superseded by [longer sums](longer-sums.md).*

## The problem

[Version 4](arithmetic-4.md) had only plain loops, 2 to 11 times slower than version 3's kernels. The aim was 4-bit experts 1.5 times as fast as 0.9.0's int8 on AVX2 and about as fast on AVX-512, and then 85% of the nearer limit.
**The first two are met. The 85% is reached by 8-bit products with AVX-512 and many rows, and by lone rows; 4-bit products with many rows reach 60 to 75%.**

Unless another is named, figures are G multiply-adds a second on one thread of a Zen 5. Its other hyperthread was often busy, which halves a rate, so variants were libraries in one program that took turns call by call.

| A layer of `full`'s experts, 500 unevenly routed rows, ms in three runs | AVX2 | AVX-512 |
|---|---|---|
| 0.9.0, narrow | 699, 746, 738 | 165, 154, 147 |
| Now, narrow | 431, 381, 477 | 149, 178, 171, with the same inner loop |
| 0.9.0, wide | 685, 599, 728 | 172, 232, 196 |
| Now, wide, with the same inner loop | 727, 701, 750 | 164, 172, 187 |
| Version 4, 8 bits | 430, 375, 454 | 143, 143, 156 |
| Version 4, 4 bits | 410, 417, 450 | 154, 168, 179 |

## One shape for all

A product first copies its rows into groups, by block and then row. AMX needs that anyway, since an expert's rows lie anywhere. Whatever does not fit the fast sum goes on a list of *extras*, each a row, an input and a value.
The copy could have been made by the quantizer, but it does not know which kind of matrix will meet the row. A thread that takes one panel at a time stages once.

Stored nibbles are not rearranged. Their low halves are the even inputs, so staging sorts the inputs instead, and loading is a transposition of 32-bit words.

## int8 on AVX2

`vpmaddubsw` makes twice the products of `vpmaddwd`, but saturates, which is why 0.9.0 did not use it. Every cure that ignores the data costs four instructions for 32 products, as widening does.
But saturation needs two neighbouring inputs that add up to over 128, and mixed inputs are near normal with a deviation of 35. So staging moves those few to the extras, and three instructions do.

| Inner loops alone, on Zen 3 | One thread | Each of 32 |
|---|---|---|
| Nothing but `vpmaddubsw` and `vpaddw` | 161 | 82 |
| int8: `vpsignb` first | 64 | 41 |
| **int8: two products to a 16-bit sum, one row by 64 outputs** | 97 | 59 |
| The same, three rows by 16 outputs | 97 | 56 |
| **4 bits: the codes stay in registers while rows pass** | 114 | 78 |
| The same, from codes that are already unpacked: two rows by 32 outputs; four by 16 | 136; 113 | 76; 57 |

The narrow arithmetic gains too, from 64 to 95 at 12 rows. A lone row lost (27 to 20), and so did the wide arithmetic (69 to 62), whose eighths of an octave fill a byte so well that about one pair in 20 is too large. Those keep the old loop.
By count, a row whose values are all near 127 takes three times as long. It is still exact.

## Four bits

AVX2 multiplies the codes themselves, and applies the factor as it widens the sums. AVX-512 and AMX unpack to int8. Fractions take the same loop again, for just the vectors and segments that have any, in tiers of four octaves.

| Change, at 15 rows unless noted | Before; after | Kept |
|---|---|---|
| AVX-512: the first four rows unpack for the others; with rescaling through the bits of doubles | 293; 301 | yes |
| AVX-512: runs of four blocks instead of two | 300; 311 | yes |
| AVX-512: fetching twice a segment instead of once | 300; 270 | no |
| Fetching into the first-level cache, one int8 row on AVX2 | 26; 32 | yes |
| Fetching 8 KB ahead instead of 20, int8: one row; 19 rows | 27; 29, and 321; 228 | for up to six rows |
| Fetching four lines with each four inputs, one row: in the unrolled loop; in a rolled one | 32; 26, and 29; 30 | no |
| AVX2: two rows' sums side by side; the same with one row | 129; 129, and 61; 48 | no |
| AVX2 with no outliers, which gives wrong answers | 111; 120 | |
| AVX2 with no starting value for the 16-bit sums, likewise | 111; 116 | |

The guess was that unpacking was what held AVX-512 back. It is more the outliers: one input in 128 costs a tenth, since each loads and stores a whole row of sums.
The last line could be had for real, with signed codes and unsigned inputs. The offset would then be a constant for each output, but loading would have to find it, and check that no 16 codes of one sign add up to over 128.

## Other shapes

Six shapes from 64 x 64 to 12,288 x 2,048 were timed with 1 to 400 rows. From 1,024 inputs on, AVX-512 reached 67 to 94% with 8 bits. The worst are 4 bits at 7 rows (48 to 51%), where both limits are near, and rows of 64 or 192 inputs (20 to 72% on either instruction set), where rescaling rules. Neither was mended.

## Loading

Synthesis compared a tensor's name for every element, and the check of every weight's range was not vectorised. With those mended and the transposition in fours, 32 of `full`'s 4-bit experts take 0.16 s of user time instead of 0.35; its int8 ones took 0.23 to 0.33 in 0.9.0.

## Imports

Granite's tokens a second on one thread, as medians of five in turn:

| | Version 3 | Version 4 | With 4 bits |
|---|---|---|---|
| AVX2: a prompt of 384 tokens; one answer | 124; 54 | 193; 56 | 241; 66 |
| AVX-512 | 609; 69 | 657; 64 | 599; 89 |
| AVX-512, again | 576; 72 | 658; 69 | 548; 87 |

So version 4 is faster but for a lone answer on AVX-512, which is about 5% slower: the old loop reads a lone row's weights a tenth faster, for no reason that was found. It keeps 96.9% of float32's top tokens, and is now what an import writes.
`--arithmetic 3` stays, since a cluster that has lost a copy of its folder needs the same fingerprint again.

## A wrong limit

For a while the measured peak of 32 threads was up to half too high. They woke from a barrier milliseconds apart for a trial of 4 ms, so hyperthreads seldom met. They now spin until all are ready, and run for 0.2 s.
