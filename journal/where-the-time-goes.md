# Where the time goes at full size

## The question for 16 machines

One machine holds only shrunken shapes of the main job, whose workers share its memory and have no real links. How does a round of the whole 122 GB model divide among
arithmetic, messages and waiting when 400 streams run on 16 separate machines, and which machines are last? Sixteen machines of 32 GiB are the fewest that hold the model twice.

## The run

It is one run of 0.13.1 with a throwaway trace, which [the patch](where-the-time-goes.patch) holds with its scripts. The model is `full` with 8-bit experts, in the layout that `init` chose: `mixed` in one stage.
The 16 machines are virtual AMD EPYCs (Zen 4, AVX-512) of 8 cores and 32 GiB. Their links are tunnels that use those cores: an idle round trip took 1.9 ms, not the job's 0.3, and a worker could send 0.2 to 0.39 GB/s while all did.
Hosts stole 0 to 36% of a machine's time. **So the figures show how the design fails on uneven machines and slow links, not what real servers would make.**

Each of 400 users first sent 128 tokens, for answers that end out of step, and then prompts of 1,000 tokens for 2,000. Contexts were thus about 250 positions, not 2,000, which hides about 1% of the arithmetic.
The clients' figures cover 120 s, and the trace the last 35 rounds of those. Two answers were compared with the reference, and were equal. Clocks were aligned by round trips before and after, and may be about a millisecond off.

## The table

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| **A round of 391 streams and 96 prompt rows** | **1,660 ms** | **286 ms** | The longest of the next three rows, which can overlap, plus the round trips |
| Arithmetic | | 127 ms | `bench/roofline.py`, with the 20.5 T multiply-adds/s that `machine_limits` measured on the 15 workers |
| Reading weights | | 104 ms | The same, with their 1,186 GB/s |
| Moving 895 MB between workers | | 195 ms | The 4.6 GB/s of plain TCP from all to all |
| 48 round trips | | 91 ms | 1.9 ms each |
| Gap between tokens: median; slowest 1%; longest | 1,671; 2,490; 4,814 ms | | |
| First token: median; slowest 1% | 104; 118 s | | These requests queued behind the start's 400 prompts, so this is no steady state |

| Phase of a layer. Milliseconds after the median runner began it | Half had finished | 90% | The last | Long tail |
|---|---|---|---|---|
| The layer before, and so this one's beginning | 0 | 3.1 | 5.8 | 2.7 |
| Attention, until the runner calls | 2.3 | 7.8 | 11.6 | 3.8 |
| The calls have arrived, and the experts begin | 17.5 | 18.9 | 21.3 | 2.4 |
| The experts | 23.4 | 26.3 | 30.0 | 3.7 |
| The replies have arrived and are added up | 33.9 | 36.6 | 39.0 | 2.4 |

| A worker's time. It is of whole rounds, since a layer's tail overlaps the next layer | All 15 | The 9 runners | The other 6 |
|---|---|---|---|
| Computing experts | 17% | 17% | 17% |
| Computing attention, the router and the shared expert | 10% | 17% | 0% |
| Sending and receiving, while not computing | 10% | 13% | 7% |
| **Waiting for calls** | **49%** | 31% | 76% |
| **Waiting for replies** | **12%** | 21% | 0% |
| Waiting for the hub between rounds | 1% | 1% | 0% |
| On disk | 0% | 0% | 0% |

Saving a token took 7 ms at the coordinators, beside the next round.

| Who is last | How often | Why |
|---|---|---|
| The last runner to call | Two machines in 60% of layers. Their hosts stole 28 and 36% | It began 5.2 ms late, and took 4.4 ms longer. It had 2.2 times the median runner's rows, on average, since prompts come in lumps |
| The last owner to finish | Those two and one more in 39%. Its host stole 14% | It began 3.0 ms late, and took 3.6 ms longer with only 0.75 of the median's rows. So it was a slower machine, although the steward spared it |

## What follows

The machines mostly waited, so it is their coordination that must change. Quicker kernels could win a quarter at most.

- **A layer is two barriers, and nothing overlaps them.** Of its 34 ms, the median machine computes for 8 on the critical path. The wait for the slowest runner takes 9, the calls' travel 6, and the slowest owner with the replies' travel 10.
  A second micro-batch could fill that time.
- **Only 9 of the 15 workers were runners.** The planner's table gave every worker the span, and all loaded it. Within a second six dropped it, and took more shards instead. They then idled for three quarters of the time,
  while the runners' links carried most of the bytes. No run on one machine shows this, since memory is not tight there. The cause was [traced later](bugs/workers-stay-out-of-their-team.md).
- **Replies are two thirds of the bytes,** so compact ones help most where links are slow.
- **A slow machine must lose its streams and prompts,** not only its experts.

Our guess was a round of 650 ms, as an earlier release measured on such machines with prompts of eight tokens. Why this run took 2.5 times as long is not known. It had prompts, nine runners and busy hosts, and their shares were not separated.
