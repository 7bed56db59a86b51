# Longer sums on AVX2

## The problem

Products are three quarters of a real-size layer on AVX2, and [reached](staged-products.md) 53 to 76% of the multiply limit. With both hyperthreads busy, the inner loops alone were already at the limit of the vector units.
So only fewer instructions could help. **The result is 1.17 to 1.3 times, and 49 to 80% of the limit at 19 rows and more. The aim of 85% is missed.**

## Method

Each variant is one instruction set's source built as a library. One program loads them all, gives each 4 ms in turn, and reports the median ratio. On a crowded Zen 5 equal variants agreed within 1 or 2%, while rates
varied by half. On the Zen 3, 20 to 30 copies ran at once. 0.9.0's kernels were built the same way under another namespace. Its attention read unpaged caches of constant bytes, since its speed does not depend on them,
and today's read pages in runs of seven.

## int8

A sum over n quads costs 2 + 2/n instructions for 32 products. It is safe if its inputs' magnitudes add up to at most 255.

| Change, for whole experts with 12 to 47 rows | Speed, Zen 5 | Kept |
|---|---|---|
| Large inputs are multiplied while the row's sums are in registers, and so is the block's shift. Staging becomes a bit mask, with no list | Narrow 1.11 to 1.12; version 4 1.03 | yes |
| A block in which every sum over four quads is safe uses those. Most do after SwiGLU | A further 1.05 to 1.08 | yes |
| With both, the wide arithmetic and one or two rows use pairs too, which had lost before | 1.3; 1.04 to 1.34 | yes |
| Leaving out the larger of a pair instead of the first | 1.00 | no |
| A rolled loop | 0.95 | no |
| Long sums in `fernhollow`'s experts | 1.00 | no |

The guess was that a branch for each row and block would be mispredicted too often. It costs little, probably because every panel repeats the pattern.
The benchmark's inputs have heavy tails, which favours long sums. With the presets' own rows, a whole layer on 15 threads of the Zen 3 went from 6.2 ms to 4.9 and 5.3.

These were counted and not built. A bound from the weights' norms admits about as many long sums as the plain one. Sums over three quads save 8% and need 6% more large inputs. Summing modulo 2^16 and recovering the
high bits from 2-bit weights costs the same three instructions. A checksum that detects overflow afterwards can miss two that cancel.

## Four bits

`vpmaddwd` takes a factor for each int16. So a panel now pairs the two halves of a block in each lane, and a whole block is one sum: 17 instructions for 32 inputs instead of 18, and half the loads and stores of sums.
The first rows decode a block for the others, which then go two at a time and share each load. An outlier uses the decoded codes, for four instructions instead of eight. These came together and were not timed apart.
That took most of what signed codes would have gained, with no check of the weights at loading. AVX-512 multiplies int16s by their factors anyway, and is unchanged (1.00 to 1.02).

| Speed over the earlier kernel | 1 row | 2 | 4 | 19 |
|---|---|---|---|---|
| Zen 5: two rows decode four vectors at once, and GCC spills | 1.07 | 0.85 | 0.90 | 1.18 |
| Zen 5: two vectors | 1.01 | 1.01 | 1.05 | 1.22 |
| The same on the Zen 3 | 0.94 | 0.82 | 0.87 | 1.22 |
| Zen 3, fetching in eight steps a block instead of two | 1.01 | 0.98 | 0.96 | 1.17 |
| **That only for up to 8 rows** | | 1.00 | | 1.21 |

## All together on the Zen 3

With 30 copies and 19 rows of `scale`'s experts: narrow 1.17, wide 1.31, version 4 with 8 bits 1.06, and with 4 bits 1.18.

## Not done

At 640 inputs, rescaling, SwiGLU and finding outliers are 15% of a 4-bit expert. AVX-512's products were not changed.
