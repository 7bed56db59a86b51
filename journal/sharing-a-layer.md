# Sharing a layer among many threads

## The problem

A larger batch reads fewer bytes a token, but needs more threads to finish in the same time. A test program ran the real `Batch` in
several teams at once, with no cluster: `medium`, contexts of 1,000 to 3,000, and a prompt row for every two decoding rows. It showed that
more threads made things worse, although the bytes fell by half. The lane alone planned the attentions, added up every
other thread's totals and compacted every row, all on lines that other cores had written. A round trip between two cores took 500 ns.

| Teams x threads, decoding rows | Before, tokens/s | Three rounds (4d53093) |
|---|---|---|
| 15 x 2, 25 | 11,800 | 13,400 |
| 5 x 6, 74 | 13,600 | 15,400 |
| 3 x 10, 123 | 11,400 | 16,600 |
| 2 x 15, 185 | 7,200 | 12,800 |

These are single neighbouring runs of 2 s on 32 virtual cores with AVX-512. The host moved one build by 30% within minutes, so smaller
effects were measured by switching between variants every 40 to 100 ms in one run. Three identical variants then agreed within 1%.

## The design

1. Threads take runs of up to six rows from the norm to the router, in scratch of their own. A prompt's rows read each other's keys, so they
   are written first and attend last, with the decoding rows in between. Nobody has to wait in practice, and there is no second barrier.
2. Threads take whole experts, the shared one among them, and leave each output as a 16-bit partial in a place of its own.
3. Threads take rows, add the partials and compact.

With five threads in a cluster, a layer took 369 us, of which 54 were spent waiting.

## What else was tried

| Change | Result | Kept |
|---|---|---|
| Attention weighs all 64 dimensions in one pass, so that all of it overlaps with fetching. The product no longer clears its totals, and GCC is stopped from storing sums in the inner loop | 5% to 11% together, with the next two, in three pairs | all but the GCC option |
| Each thread starts with its own range of experts | 1% to 2% | yes |
| Reading an expert's two matrices in order | 1.5% | yes |
| Fetching 4 or 16 KB ahead; equal passes for 7 to 11 rows | 0 to -3% | no |
| Fetching the next weights while waiting at a barrier (cdd98df) | 2% to 3% | no: each layer must know the next |
| Also between the steps of compute-bound work (cdd98df) | 0 | no |
| Non-temporal reads for all but a few experts, to keep those in the third-level cache (cdd98df) | 0 to 1% | no |
| Inline assembly for the dot product | No stores, but twice the instructions in the small model's loop | no |

## Wrong guesses

The small model looked untouched, since it uses no pool, and 400 streams ran as fast as before. With 1,600, four pairs of runs were 4% to 11% slower. The new code
looked up each row's cache between other steps, so those misses came one at a time. With a loop for that alone, four more pairs gave 1.01 times the old speed. But
the unfixed build gave 1.01 in those too, and under the default limit on streams two further pairs were 9% slower. So without a pool, experts again go in the order
of their first use, and the GCC option is gone. Two pairs then gave 0.91 and 1.11, on a quieter host. The cause is not proven. Experts have since gone in the order of their ids, with kernels that
are [no slower](short-rows.md).

Time looked like arithmetic plus memory, so overlapping them promised 25%. It gave 2%. Timing each expert showed why: one with a single row
took 11.5 us, one with six 13.3, and merely reading its bytes 10.7. The experts were already within 15% of the memory. The memory gave one
core 15 to 35 GB/s, each of 15 cores 8 to 12, and each of 30 cores 6 to 9.

The host's third-level caches seemed large enough to hold each thread's experts: 6 MB a core could be read at 1,400 GB/s in all. But that
loop returns in 100 us and a pass returns in 4 ms. Probably other tenants have replaced the lines by then.
