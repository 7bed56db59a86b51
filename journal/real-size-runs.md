# Measuring the job at real size

The Fernhollow run is quick on a model of 39 MB, and says little about one of 122 GB. The presets `scale` and `slice`, `bench/real_size.py` and the dialogues of
`moehub bench` measure what it hides. [Performance](../docs/reference/performance.md#real-size) has the last comparison with 0.9.0. All runs here were on virtual machines of
32 AMD Zen 3 cores with AVX2, a fresh one for each letter below. No Intel processor was measured.

## The roofline

A round needs the longer of its arithmetic and its reading, plus a round trip a layer. The rows come from the run's own counters.

| Term | Tried | Outcome |
|---|---|---|
| Round trip | The idle cluster's, from `/status` | 1.62 ms just after loading, so 78 ms a round. That flatters the share reached. Dropped |
| | The added 0.3 ms, and loopback with no thread to wake | 0.31 ms. Kept |
| Arithmetic | `vpmaddwd` in registers | 1,100 to 1,160 G/s on 30 threads. The new kernels make 1,500, so it was no limit |
| | The new kernels' instructions, in trials of 4 ms | 2,367, 3,229 and 2,989 G/s within two minutes |
| | The same in trials of 0.2 s | 3,418 and 2,862. Kept, but no steadier |

We guessed that the cores were 16 pairs of hyperthreads, since one loop fell from 161 G/s alone to 82 on each of 32 threads. Later peaks of 114 a thread do not fit that. Either the host's
other work decides it or the measurement is too high, and that is open. So the share reached (18 to 39%) is rough, and the rates are the figures to compare.

## The least possible positions

An ideal cache in the client, a tree of token runs for each API key, is exact to the token and knows nothing of the server's blocks. Rounding to blocks therefore counts against the server.
Its counts cover the whole run, since a window would split the prompts in flight at both of its ends. The positions computed are the groups' counters, not `cached_tokens`, which would hide
an abandoned try. On 0.9.0, 50 analysts gave 1.33 times the least (on 14 Zen 5 cores), 200 gave 2.08, and 48 agents 2.78. With the block store the last two gave 1.12 and 1.09.

## The shapes as the engine changed

Single runs. Only rows with the same letter can be compared closely.

| Machine | Build | Shape | Tokens/s | p99 gap, ms | First token: median, p99, s |
|---|---|---|---|---|---|
| a | 0.9.0 | `scale`; `slice` | 429; 62 | 1,556; 2,489 | 1.07, 1.82; 3.38, 3.68 |
| a | 0.10.0's engine | `scale`, twice; `slice` | 439, 467; 68 | 1,491; 1,679 | 1.40, 1.83; 3.02, 3.03 |
| b | Quicker int8 kernels; also polling lanes | `scale` | 543; 575 | 1,393; 1,294 | 0.94, 1.78; 1.06, 1.56 |
| c | Before the new thread pool | `scale`; `slice` | 492; 69 | 1,647; 1,483 | 1.30, 2.14; 2.67, 3.17 |
| c | Before the split head; with it | `scale` | 698; 824 | 1,016; 827 | 0.80, 1.19; 0.86, 2.05 |
| d | Prompts in slices, and even owners | `scale`; 4-bit | 1,188; 1,287 | 393; 350 | 1.38, 2.75; 1.34, 4.22 |
| d | The same | `slice`; 4-bit | 128; 147 | 610; 860 | 2.80, 3.11; 3.18, 5.72 |
| f | Prompts catch up with a round | `scale`, 4-bit | 1,607 | 295 | 0.82, 1.12 |

With AVX2, 4-bit experts made 0.91 to 1.17 times int8's rate on `scale`, though their kernel alone is 1.2 times as fast.

## The small model's first token got later

| Machine | 0.9.0: tokens/s; median first token, ms | The new engine |
|---|---|---|
| e | 42,400, 47,500; 110, 105 | 41,800, 48,000; 161, 158 |
| f, under `perf` | 39,800, 44,600; 107, 106 | 44,100, 44,500; 171, 162 |
| h | 35,900, 31,500, 29,300; 124, 145, 146 | 36,000, 31,600, 27,300; 204, 272, 295 |
| h, with workers' lanes that never poll | | 31,700, 11,200, 26,600; 158, 385, 182 |

Turning the budget off did not help (160 ms against 131, one run each). Without the workers' polling over half of the delay goes, and 3 to 12% of the rate. The middle run of that row fell in the
host's worst minutes: on h it took 25, 2,028 and 1,428 s from the cores in the three rounds of about 400 s.

## The planner

It gave one speed for any context, read 4-bit experts as bytes, and left the head at the hubs. It now counts all three. No constant was fitted again: given the kernels' own rates it is within 20%
of the undisturbed runs of both shapes. It still charges each prompt row a whole read of its cache.

Its default rates predicted three times what the Zen 3 made, and no one default suits a Zen 3 and a Zen 5.

| Option | Outcome |
|---|---|
| Lower the defaults | Not built. They also choose the layout and bound the backlog of prompts, so quick machines would refuse work sooner |
| Measure in `plan` | Not built. It takes seconds and a gigabyte, and two calls would differ |
| **Print speeds for the usual core of this instruction set** | Chosen. It is within 17% of [the runs that it was fitted to](../docs/operating/planner.md#large-experts), and says which rates it took |

The model also gained 12 us for each message, 25 us a layer for each doubling of the threads, and 1.15 times the arithmetic for 4-bit experts. These are rough readings of traces. They matter little on one machine, but took the prediction for
16 machines of 128 cores from 25 tokens/s a stream to 19.
