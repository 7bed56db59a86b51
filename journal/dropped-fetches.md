# Dropped fetches, and long attention by pages

## The problem

Since caches went into pages, attention at 2,000 positions and more had 0.8 to 1.25 times 0.9.0's speed, and heads of 16 [seemed to take](short-attention.md#pages) up to 1.65 times as long.
**The shapes of `full` are now faster than 0.9.0's, but for wide prompts on AVX-512, which are level. Long decoding with two or four heads to a KV head is still up to a fifth slower.** [The manual](kernels.md#against-090) has the table.

## Method

Each variant is a library with its own kernels and caches, which hold the same rows and are far larger than the processor's. Pages lie in runs of 128 KB, as a worker's do, and their tables are fetched ahead.
One program gives each variant 4 to 10 ms in turn, compares their outputs, and reports the median ratio. Figures are speeds over 0.9.0's, on one thread of a crowded Zen 5 and from single runs unless they say otherwise.
Equal variants agreed within 3%.

With several threads, all now run the same variant at the same time. The earlier copies took their turns independently, and the 1.65 does not come back: on 15 and 30 threads of the Zen 3, that kernel
has 1.00 to 1.09 times 0.9.0's speed. Probably whichever variant asked harder took the larger share of a full memory bus.

## The cause

The first guess was that the processor's own fetching runs past the end of a page's keys and wastes bandwidth. But on a full bus, a bare loop reads pages in order as fast as unbroken memory.
Then a profile showed loads waiting for lines that had been asked for 8 KB earlier. So a test asked for 128 cold lines in a row, waited 3 us, and timed one of them:

| Lines that never came, on Zen 5 | The 1st | 13th | 17th | 25th | 33rd | 65th |
|---|---|---|---|---|---|---|
| An ordinary fetch | 0% | 4% | 22% | 59% | 72% | 14% |
| The same, after a load from each 4 KB | 0% | 2% | 3% | 8% | 8% | 28% |
| A non-temporal one | 0% | 1% | 14% | 60% | 84% | 18% |

**The processor drops fetches that come in a burst.** In unbroken memory its own fetching covers for them, and on pages it does not. A bare loop over pieces of 8 KB, in GB/s:

| | Unbroken | Pages in order | Scattered |
|---|---|---|---|
| 16 lines at a time, 4 KB ahead, as in 0.9.0 | 30 | 25 | 17 |
| One line at a time, 8 KB ahead | 35 | 32 | 23 |
| The same, with 64 lines unrolled | 30 | 23 | 18 |
| Each line twice, 8 and 16 KB ahead | 31 | 31 | 26 |

The Zen 3 gains less from asking twice. One of its cores reads pieces of 2 KB at 12 to 14 GB/s with any hint, and unbroken memory at 17 to 18.

## The design

Sheets and the short kernel both lost on long contexts, for different reasons. Sheets kept 32-bit scores and multiplied keys in 16 bits. The short kernel read the context again for each four heads, and fetched only during the first four.
The long kernel has the short one's arithmetic in the sheets' order: up to four groups of heads read a page while it is in the first-level cache, and each fetches its part of later ones. Pages are unchanged.

| Change | Before; after | Kept |
|---|---|---|
| The long kernel, at 128,000 with `full`'s heads: decoding, AVX2; AVX-512 | 0.91; 1.19. 1.13; 1.72 | from 768 |
| The same, a prompt | 0.90; 1.29. 0.94; 1.84 | |
| The same, with heads of 16 over a window | 1.11; 0.65 | no |
| Ask twice: two heads of 64 decoding at 2,000, AVX2; `full`'s, AVX-512 | 0.93; 1.11. 1.20; 1.35 | yes |
| The same in windows with heads of 16: AVX2; AVX-512; 15 threads of the Zen 3 | 1.11; 1.28. 0.97; 1.07. 1.07; 1.11 | yes |
| Keep GCC from gathering a loop's fetches: two heads of 64 | 1.08; 1.13 | yes |
| Fetch the scores: wide decoding at 128,000, AVX-512 | 1.01; 1.43 | above 3 MiB |
| Rolled loops, so that GCC does not spill: a wide prompt, AVX-512 | 0.82; 1.04 | yes |
| Ask three times: four heads of 64, AVX-512; AVX2 | 0.91; 0.97. 1.13; 1.11 | no |
| Fetch while weights are made; make them among the products; widen sums only when they are half full | Up to 0.04 each | no |
| Read the next row's pages whole, as one stream: heads of 16; of 64 | 0.79; 0.83. 0.74; 0.61 | no |
| 16 KB ahead or more; into the second-level cache; backwards; touching a page early for its address | None, or a loss | no |
| Ask twice for experts' weights, or in version 4's sheets | None that repeated, or a loss | no |

AVX2 also looks up wide weights as bytes now, which was not timed apart. A whole decoding row of `fernhollow` takes only 1 to 3% less time, so this does little for the Fernhollow run.

## Values apart from keys

With values half a slab from their keys, a run's keys are unbroken, as in 0.9.0. [The patch](dropped-fetches.values-apart.patch) is the kernel's half, with no allocator. Heads of 16, decoding at 2,000:

| | Zen 5, AVX-512 | AVX2 | Zen 3, 1 thread | 6 | 15 | 30, before asking twice |
|---|---|---|---|---|---|---|
| **Together** | 0.85 | 1.03 | 0.97 | 0.93 | 1.01 | 1.08 |
| Apart | 0.99 | 1.01 | 1.01 | 0.97 | 0.94 | 0.97 |

It wins on an idle machine and loses on a busy one. It gains nothing with several KV heads, whose runs are one page long, and halves of unequal size would waste memory or need slabs of two kinds. So it is not kept.

## Not done

- With few heads a core waits for its own fetches, and pieces of 2 or 8 KB stay slower than one piece. That needs longer blocks, or values apart and runs of a megabyte. Blocks are shared, sent and stored, so their length is part of the protocol.
- Version 4 and tiles still use sheets. No Intel processor was at hand.
