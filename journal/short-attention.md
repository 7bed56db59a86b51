# Short attention, and pages in order

*Contexts from 768 on now have [another kernel](dropped-fetches.md). That entry also has the cause of the slow pages, and why the figures for many copies below were too high.*

## The problem

Attention was slower than 0.9.0's in two places: with heads of 16 on pages, and over short wide contexts on AVX-512. And the Fernhollow run needed a tenth more speed.
**Windows and the small model's prompts are now faster than 0.9.0's on AVX2. Decoding at 2,000 positions on small pages is not.** The [method](longer-sums.md#method) is that of the products.

## Fewer instructions

Figures are times over the earlier code's, on one thread of a Zen 5.

| Change | AVX2 | AVX-512 | Kept |
|---|---|---|---|
| Keys, small experts and 64-wide products use pairs; narrow scores have 16 bits; a window's two ragged tiles are joined; tiles are listed first. A `fernhollow` row: decoding; a prompt | 0.89; 0.80 | 1.09; 1.07 | yes |
| Of that, attention alone over 128 positions; over 500 | 0.91; 0.95 | 1.16; 1.14 | |
| Then, where quads are used, four heads share each load of keys, and GCC is kept from spilling the queries: decoding; a prompt | | 1.02; 1.02 | yes |
| Heads of 64 fetch 256 bytes a step, and 8 tiles ahead instead of 4: decoding at 2,000, before; after | 1.07; 0.86 | 1.13; 0.94 | yes |
| The wide arithmetic uses this kernel instead of sheets: two heads decoding at 32; at 128 | 0.87; 0.94 | 0.66; 0.89 | under 1,024 |
| The same, a prompt at 2,000 | 1.04 | 1.18 | no |
| This kernel instead of sheets at 128,000 | 1.6 to 2.3 | 1.7 to 2.2 | no |
| Sheets multiply 8-bit keys in pairs: version 4 at 2,000; at 32 | 0.99; 1.10 | | no |

On the Zen 3 with 30 copies, the first line gave 0.89 and 0.80 too. By the count of vector operations attention should have gained a fifth. But the loads grew as the products shrank, and
with a busy neighbour all instructions count.

## Pages

Decoding at 2,000 waits for memory. Against 0.9.0's own caches, with four heads of 16:

| Time over 0.9.0's | Zen 5, AVX2 | Zen 5, AVX-512 | Zen 3, 24 copies: the earlier kernel; this one |
|---|---|---|---|
| Scattered pages | 1.26 | 1.41 to 1.43 | 1.68; 1.90 |
| Pages in order | 1.01 | 1.16 to 1.23 | 1.41; 1.65 |

In another run on the Zen 3, order took attention from 2.48 ns a score to 1.69, and a whole decoding row from 58 us to 51. So a stream's pages, which were already taken 128 KB at a time, now come from one gap,
layer by layer. Up to 8 MiB of smaller gaps are skipped for that. **In the Fernhollow run the gain was within the noise:** 34,300 and 31,800 tokens/s, against 31,900 and 33,000.

| Other ways to fetch, time over the kept one's at 2,000 on scattered pages | Zen 5 | Zen 3 |
|---|---|---|
| Ordinary fetches instead of non-temporal ones; into the second-level cache | 0.98; 1.09 | 1.01; 1.00 |
| 8 tiles ahead instead of 16; 40 | 1.08; 0.95 | 0.99; 1.02 |
| Every other line, leaving the rest to the processor | 2.03 | 1.41 |
| A page's keys and values as one stream; and a whole attention ahead | 1.10; 1.09 | 1.18; 1.15 |
| Far ahead into the second-level cache, and then near | 0.97 | |
| A page's first line 24 tiles ahead, for its address's translation (kept) | 0.88 to 0.97 | |
| Weights made for 16 tiles at a time, so that memory is not idle (kept, and timed with the last) | 0.96 | |

A last run on a quiet Zen 3 shows that order does matter, and that the gap grows with the load on memory. Its cause was not found.

| Time over 0.9.0's: scattered; in order | 4 copies | 15 copies |
|---|---|---|
| The earlier kernel | 1.53; 1.15 | 1.53; 1.34 |
| **This one** | 1.73; 1.15 | 1.70; 1.50 |
| With no fetching while weights are made | 1.60; 1.15 | 1.67; 1.46 |
| Fetching in a rolled loop | 1.56; 1.18 | 1.67; 1.46 |
| Keys and values in separate pages, so that a run's keys are unbroken | 2.13; 1.11 | 2.12; 1.31 |

The last would gain up to an eighth while pages are in order and lose a quarter otherwise. None of the three is kept, on one run's evidence.
