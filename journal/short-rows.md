# The small model's lanes

*Partly superseded in 0.7.0: the kernels stay, but the side thread is gone.*

## The problem

At 400 streams a worker's lane is 96% busy, with about 8 rows a pass. Of 227 us a token, about half were kernels, 55 the operating system and the
rest encryption and bookkeeping. The kernels ran at 85 to 95 us a token even with their data in the caches, against 125 from memory, so short
rows and not only memory looked like the limit.

Kernels were compared in one program that held the old code and the new and switched every 80 ms, on 15 of 32 virtual cores with AVX-512. Identical
code agreed within 1%. Changes to the cluster took turns every 500 ms in one run.

## Kernels

| Change | Decoding, 12 rows | Prompts | Kept |
|---|---|---|---|
| Norms, SwiGLU and routing take four rows at once, and a prompt's later rows fetch nothing | 0.99 | 1.08 | yes |
| Also, attention's 64-bit sums are vectors; GCC had added 64 numbers one at a time | 1.01 | 1.14 | yes |
| Also, cache rows are fetched 4 KB ahead instead of 8 (a26a674) | 1.02 to 1.04 | 1.14 | yes |
| Fetching them 16 KB ahead | 0.89 of the 8 KB | | no |
| Fetching later layers' cache rows while experts run | 0.90 to 0.97 of the kept code | | no |
| Four experts at a time in stages | 0.97 of one at a time | 0.92 | no |
| One expert's first product beside the last one's second | 1.01 of the kept code | 0.99 | no |

The guess was that decoding waited for memory's latency and needed more lines in flight. Every deeper fetch lost.

## The cluster

| Change | Without; with, tokens/s | Kept |
|---|---|---|
| A thread makes a busy lane's socket writes (3a382cf) | 75,200; 69,800. With the lane never waiting for it, 62,500 | no |
| The side thread takes decoding from a queue of 12, 8 or 3 instead of 20 | 65,300; 61,200, 62,700, 55,900 | no |
| Streams move in proportion to their runners' difference (f39bb36), 1,600 streams | 88,800; 84,400, with about as many long gaps | no |
| Lanes ask the scheduler for slices of 300 us | 67,300; 71,200. Again: 70,700; 72,600, with as many long gaps, and 100 us and 1 ms below the default | no |
| Side threads in the idle scheduling class, 1,600 streams | 85,000; 74,200, with a quarter as many gaps over 37 ms | no |
| Caches counted without atomics; messages encoded in one allocation; flat maps on the coordinators | Not measured apart | yes |

A quarter of the shared cores' time was idle, so moving work there looked free. But a stream's five hops are in a row, and a thread on those cores
waited about 70 us for each turn. At 400 streams the whole set is within the noise of version 0.5.0.
