# Where attention caches get their memory

## The problem

Each cache was its own mapping of small pages. In a profile of the Fernhollow run, the prefetches for a row's new key and
value took 4% of a lane and did nothing but miss the TLB: three regions in each of 48 layers, each a nested page walk in a
virtual machine. The kernel benchmark had put huge pages at 5 to 10% of a row, and that had been judged not worth an allocator.

Figures are total tokens/s on 32 virtual AMD EPYC cores with AVX-512, as means of four or five alternating runs of 4 s.

## Options

| Design | Result | Against small pages | Kept |
|---|---|---|---|
| jemalloc with `thp:always`, for caches and the heap | 69,900 | 69,000 | no |
| The bound: 400 MB touched at the start and never freed | 82,800; 81,900 | 72,200; 74,900 | no |
| A pool: first fit, and whatever passes 64 MiB of spare memory goes back (9a67229) | 81,300 | 74,900 | in part |
| A thread touches the next 4 MiB ahead of the lane (4f56fdf) | 75,000; in a noisy round 70,300 | 69,500; 69,500 | in part |
| That thread also populates what a burst has taken (634e0f3) | A frozen worker's pause was 53 to 160 ms | 19 to 33 ms without it | no |
| A burst that outruns the thread gets small pages (dcdcf67) | Pauses as before the pool | | yes |

The gain is about 8% here. On a machine with AVX2 only there was none (0.99 times), since its lanes wait for arithmetic.

The finished pool has a price. In three last pairs of 6 s on fresh clusters it made 1.02 to 1.09 times the tokens, but its p99 gap
was 9.5 to 10.3 ms against 8.6 to 9.1, and its p99 first token 242 to 283 ms against 200 to 225. The guess was the thread that touches
fresh memory. It was wrong: at idle priority, or with kept prefixes capped so that the thread had little to do, the p99 gap was 12.4
and 12.2 ms against 12.5, and 11.6 to 11.8 without the pool. Seven later pairs gave 122,900 tokens/s against 109,100, for a p99 gap of
7.3 ms against 6.9. The pool stayed, and [first tokens](first-tokens.md) were won back elsewhere.

## What went wrong

Fresh memory is dear in a virtual machine. Without the thread, clearing huge pages took 4% of a lane, in stalls long enough
to be hedged. With it, a worker's death still made its successors open 130 caches at once, and one freeze paused streams for
109 ms. Populating those in the background was worse, probably because it holds the address space's lock. The lane now never
touches a huge page that is not there yet.

Memory that went back kept its `MADV_HUGEPAGE`, so the kernel would in time have filled the holes again: in a trial, 1,020 MiB
of blocks lay in 1,530 to 1,670 MiB of huge frames. A review found that.

## Other things tried for the same goal

The host moves a build by 30% within minutes, which had hidden every small effect. These settings took turns every 400 ms within
one run, which resolves about 3%.

| Change | Rate |
|---|---|
| Mirror rows wait 1.5 ms for company; delayed TCP acknowledgements | 1.00; 1.02 to 1.05 |
| The side thread decodes from a queue of 6 or 10 instead of 20, and the lane breaks off to forward its rows | 0.97 to 1.02 |
| Passes of 32 or 40 rows | 0.98 to 0.99 |
| Time slices of 1 ms | 0.99 to 1.05 |
| Cache rows fetched 4 or 16 KB ahead, or with other hints | 0.97 to 1.00 |
| A hedge budget of 3% instead of 25%, on 8 cores | 0.99 |
| Link-time optimisation, in separate runs | 0.96 |
| One expert's second half interleaved with the next one's first (221ddb2), in the kernel benchmark | 3% faster; 5 to 8% slower on `medium` |

Giving the side threads more did nothing although a fifth of the cores were idle. The likely reason is that a run moves up to
190 GB/s, and a test program got 210 to 300 GB/s from the whole machine.
