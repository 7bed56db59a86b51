# Attention in sheets

*Without tiles, the narrow and the wide arithmetic now have other kernels, for [short](short-attention.md) and [long](dropped-fetches.md) contexts. The gains at 128,000 below are against 0.9.0's kernel on pages; against its own unpaged caches they were small or none.*

## The problem

Version 4 had no vector attention. The older kernel took four heads of one row at a time, so it read a context once for each, and at 128,000 positions a score cost two to four times what it did at 2,000. Tiles want 16 queries at once.

## The design

The queries that read one KV head, of up to eight neighbouring rows or more, form a sheet, and go through the positions 256 at a time. Products and softmax are separate parts, so two ways to multiply and three arithmetics make five pieces of code and not six kernels.
Version 4 finishes each chunk at once. The older ones need the best score first, so they keep all scores of at most 16 queries, and are slower at long contexts.

Nanoseconds a score on one thread of Zen 5, with eight heads of 64, before and after. "Before" is 0.9.0's kernel on today's pages. Lines at 128,000 are from separate runs, and the others took turns call by call.

| | AVX2 | AVX-512 |
|---|---|---|
| Narrow, decoding at 128,000 | 5.30; 2.32 | 2.19; 1.15 |
| Narrow, a prompt at 128,000 | 7.07; 2.15 | 2.04; 1.01 |
| Wide, decoding at 128,000 | 5.07; 3.10 | 3.05; 1.20 |
| Wide, decoding at 2,000 | 2.49; 2.44 | 1.25; 1.09 |
| The same with heads of 128 | 7.71; 5.03 | 3.06; 1.93 |
| Wide, a prompt at 2,000 | 2.13; 2.21 | 0.71; 0.75 |
| Wide, decoding at 32, with two heads | 16.6; 10.6 | 6.8; 9.3 |
| Narrow, a prompt at 2,000, if it used sheets | 1.68; 1.81 | 0.56; 0.62 |

The hope was to have one kernel. But the old one hides the narrow softmax among its multiplications, and the presets with heads under 64 need it anyway. So narrow contexts under 3,072 keep it.
The wide arithmetic does not, although its short contexts lose on AVX-512: they are the cheap ones, and new imports are in version 4.

## Fetching

Pages lie in no order, so the processor's own fetching helps little. Wide decoding at 2,000 with two heads, on AVX-512, where the old kernel took 3.51:

| | ns a score |
|---|---|
| Eight lines an iteration, into the second-level cache; into the first | 5.03; 4.72 |
| Two lines an iteration: second; first; non-temporal | 3.88; 3.58; 3.52 |
| **One line an iteration, into the first** | 3.39 |

The bursts were equally long in all. Why an unrolled loop is worse was not found; perhaps each instruction's stride sets the hardware fetching beyond the page.
Version 4 stays half a chunk ahead, which gained 4% with eight heads over a whole one.

A prototype had shown that non-temporal fetches halve attention's speed on Intel, and that ordinary ones may cost the Fernhollow run a little on AMD. Sheets use ordinary ones everywhere, and the older kernel keeps non-temporal ones only on AMD. **No Intel processor was at hand to confirm this.**

## One long context

One row at 128,000 positions is 2 ms of one thread for each KV head, and the whole layer would wait. Version 4's chunks can be weighed by different threads and folded afterwards. The older arithmetics are cut by fours of heads.

## Not done

- Prompts reach 50 to 60% of the multiply limit in version 4. Softmax takes a quarter of the time, and does not overlap with the products.
- AVX2 could multiply 8-bit keys with [sums of 16 bits](staged-products.md#int8-on-avx2), for about 6% by count. gpt-oss's keys have 12 bits.
- With pages, `fernhollow`'s attention on AVX2 takes about a fifth longer beside its experts than in 0.9.0. Looking a page up only at its start, fetching the next table, and not copying the fetcher's state each changed nothing.
