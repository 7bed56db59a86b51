# A round without waiting

## The problem

With one batch in one stage, 0.9.0 made 429 tokens/s on `scale`, a quarter of the roofline. A trace put 207 ms of an 800 ms round on waiting
for the runner that had a whole piece of a prompt, and 222 ms on waiting for the owner with the most rows.

*Large* runs below are `scale` on 32 cores of an AMD Zen 3 with AVX2. *Small* ones have seven workers, 60 to 72 experts and 187 streams on a
Zen 5 that other work kept busy, with the AVX2 kernels unless stated. Each figure is one run. Hosts differed between the rows of the first
table, and the later rows include the new thread pool, kernels, links and split head.

| Large | Tokens/s | Gap, median and p99, ms | First token, median and p99, ms |
|---|---|---|---|
| 0.9.0 | 429 | 946, 1,556 | 1,073, 1,818 |
| Slices, planned owners, one call for each server (74594b1) | 1,188 | 332, 393 | 1,384, 2,753 |
| The same with 4-bit experts | 1,287 | 311, 350 | 1,335, 4,216 |
| 4-bit; prompts catch up, and avoid each other (4377798) | 1,607 | 249, 295 | 815, 1,117 |

Each change was also switched off by itself. The machine was overloaded, so only the p99 gaps and first tokens say much.

| Small, two runs each | Tokens/s | p99 gap, ms | Median first token, ms |
|---|---|---|---|
| Everything | 533, 575 | 397, 391 | 1,139, 1,130 |
| Whole pieces | 535, 473 | 498, 623 | 545, 676 |
| Owners by the expert's number | 513, 514 | 471, 428 | 1,278, 1,163 |
| Probes after 5 ms | 759, 492 | 565, 430 | 717, 1,163 |

## Prompts

| Option | Outcome |
|---|---|
| **Slices of up to 88 rows, while their runner owns fewer experts** | Chosen. It adds no message and no hop. The others compute their shared experts during most of the wait, and then take over the runner's routed ones |
| Projections on other workers | Not built. Queries and outputs would cross the links twice a layer, which on paper costs more than it saves, and a third of a real layer's 0.83 ms |
| A piece split by position among runners, which pass keys and values on | Not built. On paper it gains 7 to 10% on `scale`. It is the only option that also spreads a long context's attention, over the three workers that have its rows |
| The shared expert as one that every worker holds | Not built. Owners even out the same work, also for models that have none, and beside 4-bit experts it reads another input |
| Runners that take only prompts | Not built. On paper 7%, but long contexts' attention and memory would fall on fewer workers |

The runner cuts the slices, since only it sees the prompts of all hubs.

**Catching up.** A client's next request arrives about two layers into a round, and waited for all the rest of it. A prompt may now catch up from
six layers behind. In large 4-bit runs the median first token went from 1,098 to 872 ms, and the rate from 1,524 to 1,487; nine layers gave 852 and 1,508.
Requests that arrive at random times gain far less.

**Two prompts on one runner** made the p99 first token 1.6 to 4.2 s. A hub now starts a prompt at a runner that has none, and the stream moves home afterwards.

## Owners

Routing is uneven but steady: a layer's hottest expert gets 3.3 to 4.5 times the mean, and the counts of a round vary as Poisson's do (variance over mean 0.83
to 1.01, with or without prompts). So past rows predict all that can be predicted.

Owners used to be a pure function of slowly changing figures, so that runners agreed without talking. Rows, costs and lateness change in every layer, and the
smallest difference between two runners' views would give different plans and double the reads.

| Option | Outcome |
|---|---|
| **A steward for each tick,** named by the servers, plans one layer and tells the others | Chosen. A plan takes 45 to 120 us, while its runner waits anyway, and shares the writes of the calls. A lost one costs only time |
| Servers publish their figures, and every runner plans | Not built: a runner without rows for one server would disagree with all the others |
| Rows go to every holder, and the holders divide them by the exact counts | Not built: a quarter to a half more bytes, to save about 5% |

A server's time is fitted as reads times one cost plus rows times another. A read was worth 5 to 10 rows with AVX2, and 40 or more with AVX-512, so no constant would do.

| The last owner's end over the mean, in 300 simulated layers | Usual | A worker is dead | Three are late | One expert has 500 rows |
|---|---|---|---|---|
| Three copies on a ring | 1.02 | 1.02 | 1.02 | 1.06 |
| Two copies on a ring | 1.04 | 1.14 | 1.06 | 1.44 |
| **Two copies, and two shards a worker, one of which crosses the ring** | 1.03 | 1.03 | 1.03 | 1.26 |

The synthetic models' hottest experts are seldom hot enough to be shared, so only tests and this simulation show that part.

## What is left of a layer

| Large, int8 | us |
|---|---|
| Attention and projections, on the mean runner | 495 |
| Until the last runner has finished them, of which the shared expert fills 761 | 895 |
| Until its calls have arrived and the jobs begin; the wire is 150 | 658 |
| Experts, on the mean owner | 2,138 |
| Until the last owner has finished | 509 |
| Until the replies have been added | 290 |

Between two rounds go another 36 ms, for the head and for three coordinators and the load on two cores.

## What did not pay

These took turns within one run. Figures are a layer's median time over that without.

| Variant | Large | Small | Small, AVX-512 |
|---|---|---|---|
| While waiting, read the start of the next layer's experts into the caches ([patch](waiting-in-a-round.read-ahead.patch)) | 1.04 to 1.08 | 0.95 to 0.98 | 0.97 to 0.98 |
| The same for the dense weights | 1.02 | 1.00 | 0.98 |
| Owners do not wait for runners with prompts, and read their experts twice | 1.05 | 0.91 | |
| The shared expert begins only when the calls have left, behind any ready experts | 0.93 | 0.96, 1.11 | 1.00 |
| The same, but ahead of them | | 1.00 | 0.98 |
| A server's pace follows its last 4 jobs instead of 16; its last 64 | 0.93; 0.95 | 0.98 | |

The last row shows the noise of this method: about 5%. I had expected 13% from reading twice. Reading ahead may pay on a processor whose
last cache holds much of a worker's layer.

## Wrong guesses

- **Going alone.** A worker that holds every expert reads them itself if sharing would save less than an exchange costs. That counted only reads, which the new fit finds
  nearly free where arithmetic is the limit. So the two workers of `slice` left the step. Counting rows too took a shrunk `slice` from 201 to 226 tokens/s, and its p99 gap from 807 to 385 ms.
- **A second pass on a runner looked free.** Its attention waited behind the first pass's shared expert, and everybody with it. On the busy machine, rounds took about 300 ms instead of 210 while streams were moving.
- **Patience** is twice a usual layer. A server that owned nothing took the time between its own jobs for a layer, and held a round for 86 ms for a frozen runner.
- **A move may repeat 31 positions** to reach the wanted runner. After a kill, one round had 500 more rows and took 486 ms instead of 155, which fits its 28 young streams doing so at once. In step the limit is now two.

## Faults

| Large, int8, default settings | Tokens/s | Gap: median, p99 and longest, ms |
|---|---|---|
| A worker is killed | 1,400 | 281, 326, 506 |
| Frozen | 1,426 | 279, 371, 488 |
| Slow | 1,268 | 315, 365, 422 |

Two answers of each run were checked, and were right. Without smoothing, a small run with three freezes and a kill had a longest pause of 2.6 usual gaps.
Streams that are moved may catch up from a fifth of a round behind, since they would otherwise lose a second round.

## Small experts in `per-layer`

Steps queued at their runner for up to a quarter of each gap. A hub has two routes, and so up to six batches for the runner's three passes. A waiting
group took each place that came free, just before its streams were back, so one group was always waiting. The place is now kept for up to 1 ms.
By itself that took 400 `fernhollow` streams on 16 cores of the Zen 5 from 10,400 to 13,700 tokens/s.

| The Fernhollow run on the Zen 3 | Tokens/s | p99 gap, ms | p99 first token, ms |
|---|---|---|---|
| 0.9.0 | 12,700 | 42 | 422 |
| One pass at a time | 15,500 | 31 | 402 |
| **Two** | 16,400 | 34 | 425 |
| Three | 16,700 | 36 | 734 |

## Since then

[Crews](crews.md) split each slice by position after all, and hubs even out the runners by their work.
