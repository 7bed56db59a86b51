# Choosing by measured delay

## The problem

0.9.0 escaped a dead node in milliseconds, but kept using a slow one. With `fernhollow` on 8 cores, a worker whose links lagged 5 ms took the p99 gap in `mixed` from 30 to 213 ms, while a lag
of 500 ms cost nothing: holders were ranked by silence. In `spans`, three such workers took it from 7 to 28 ms, since a holder always kept one track, and one track is more than 1% of the tokens.
A coordinator that lagged 50 ms gave its clients 9 tokens/s against 140, with `/health` at 200. [The manual](../docs/operating/slow-nodes.md) has today's rules.

## What to measure

| Option | Verdict |
|---|---|
| The time of users' steps and calls | Not built. It cannot tell a route's links apart, mixes in queues, and needs users' tokens to see a recovery |
| A probe's time between two actors | Built first. A lane that computes for milliseconds, or is frozen, looks like a slow link |
| **The time on the wire,** from each write's stamp and the kernel's time of arrival, read when an echo comes | Chosen. The two clocks' offset cancels, and neither lane's waiting counts. Slow, busy and frozen become three different things |

The estimate is `clamp(estimate, least, most)` over the last eight samples. A moving mean follows each outlier, and a minimum clears a bad link on one lucky sample; neither was built.

## What to compare it with

- **Not the quickest holder alone.** Two coordinators share machines with workers, and a runner holds experts itself. On a network of 2 ms all remote holders would lag. So nobody is held to less than the lower quartile.
  The price is that a site with under a quarter of the workers is not preferred.
- **A silent quick holder outranks a laggard** until its silence matches the laggard's delay. Otherwise a freeze of 5 ms would send streams on a trip of a second.
- **A coordinator judges itself,** against figures in its peers' reports. A gateway could compare token rates, but only by giving the laggard streams, and `/health` would not know. A peer's figure counts only if it
  answers a call made 185 ms after the suspicion began, since a change that all share otherwise shows at home first.
- **Its own clients** are relayed to a peer by the code that relays between groups. Handing over only the driving would have needed a lease for a driver without a reader.
- **Groups are surveyed,** six coordinators at a time. Measuring only the groups in use would have tried a distant one with users' streams.

## What failed

| Guess | What happened | Cure |
|---|---|---|
| A late answer is harmless, since the verdict follows within 80 ms | With a lag of 500 ms it made the runner sound, and streams paused for 84 ms in simulation against a usual 4 | An echo that eight probes have waited behind counts for all eight |
| Holders that all lag need nothing new | The first to answer took the other's batch: a pause of 5.03 lags against the test's 5 | A batch leaves only after two of its mirror's round trips |
| Only the suspect needs quick probes | When all links changed together, fresh samples were compared with stale ones: 1 to 4 false verdicts a run | Two surprises in a row have all peers probed |
| Eight probes 10 ms apart are eight samples | With a random delay of up to 1 s on all links they shared one queue. 20 simulated runs had 4,422 verdicts and 2,045 moves, against 31 moves without probes | Probes are a usual round trip apart. By the quickest recent samples that left 1,361 verdicts, and by the slowest 78, with 57 moves |
| A detour round a slow link is enough | A runner with only slow links to other workers kept a quarter of its steps | Such a runner loses its tracks |
| One stage behaves like the others after a move | Two halves of a hub's streams took turns on one runner for ever: 35 ms against 20 | A hub counts as back only by a step that came after the pass ended |
| A laggard's present step can be waited out, and a long pause must come from one of the two timeouts of 2 s | [A lag of 15 ms paused streams for 2.9 s](bugs/step-stays-at-a-runner-that-lags-a-little.md), with no timeout and no replay. The tests' model has too few layers to show it | The batch leaves with the verdict |

## Trying a runner that computes slowly

No echo shows slow cores or distant experts. At first one track of users' streams tried such a runner again, for three balancings each time.

| Option | Verdict |
|---|---|
| The worker times a pass by itself, and reports that | Not built. It needs a second way through the runner, and misses its queue |
| The same made-up step at a working holder, to compare | Not built. With large experts it would cost users a reading of the weights |
| **A made-up step with a track's rows, against the quickest holder's real steps** | Chosen. Its route leads back to the hub after one span, so runners need no code for it |

## Tracing 0.11.0's ratios

Single runs had given 1.65 for three workers in `mixed`, and 1.29 to 1.41 for a coordinator in `per-layer`. My guess was that streams stayed on a remote primary, or that mirrors were catching up.
A trace of every batch, on 16 shared cores of a Zen 5, showed neither. From 1 s on, no batch went through a lagging worker, and a lagging coordinator's streams ran on their new hubs' own runners. The faults were the benchmark's:

- **One thread relayed all of a node's links.** In `per-layer` that took the coordinator's steps to 42 to 67 ms against its peers' 27, with no delay set. It had few streams, and lost those before its lag began. Each link has a thread now.
  That coordinator's steps are still a third longer than its peers'.
- **A drained coordinator gets few streams back in 4 s,** so later lags had little to move. A lag now comes first, and `--lags` chooses which.
- **Prompts set the p99.** With `heavy-tail`, seconds with over 10,000 prompt rows had a p99 gap of 45 to 78 ms, drained or not, and the quietest had 31. A phase of 3 s holds only a few long prompts.
  With `hot`, the new prompts now come at the same moment of each phase.

A coordinator that has handed its streams over goes on computing them for a few seconds, at a step every few seconds. Nobody waits for those.

The simulator's slow cores make each turn of a worker longer. That rests a runner about three times in 1,000 seeds, since only a crowd keeps a hub balancing for long enough.
Charging each look at the clock instead reached it no more often.

## Still open

- A made-up step has no context, so a runner that is slow only in attention passes its trial. Streams then find it out, ever more rarely.
- With random delays of a second on every link, a few false verdicts remain (above). The runs were no slower for them.
- Expert calls keep to the near site however overloaded it is, since a runner does not know the pace that streams need.
- A runner with a single other worker cannot tell that one's lag from a slow network.

## Results

These are single runs of `bench/lagging.py --seconds 3` with `--traffic hot`. No stream failed, and the checked answers were right. The aims are a ratio of 1.25 to the drained p99 gap, and a pause of 400 ms.

| Layout | What lags | Cores | p99 gaps while drained, ms | Ratio at 5 ms (15 for a coordinator) | At 50 ms | At 500 ms | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| `mixed` | One worker | 32, Zen 3 | 29 to 37 | 0.96 | 1.11 | 1.08 | 181 |
| `mixed` | Three workers | 32, Zen 3 | 30 | 1.07 | 1.07 | 1.00 | 182 |
| `mixed` | A coordinator | 32, Zen 3 | 28 | 1.00 | 1.00 | 0.96 | 148 |
| `per-layer`, 200 users | One worker | 16 shared, Zen 5 | 35 to 41 | 0.97 | 0.90 | 0.94 | 65 |
| `per-layer`, 200 users | A coordinator | 16 shared, Zen 5 | 49 to 172 | 0.96 | **2.00** | 1.02 | **4,304** |

The last row had a crowded host, and led to [a fix](bugs/stream-stays-at-a-laggard-for-its-rows.md) that none of these runs had. A run of `per-layer` on the 32 cores says nothing, since their host took 12 of them: drained p99 gaps reached 1.3 s, and pauses 5.8 s.

## Results of 0.11.0

`bench/lagging.py` compares the p99 gap from 1 s after a lag begins with that while the same nodes are drained.
These are single runs of 400 users through a gateway, on 32 cores of an AMD Zen 3, with 3 s a phase. No stream failed, and the checked answers were right.
The aims are a ratio of 1.25 and a pause of 400 ms. A star marks a build from before batches left a laggard.

| Layout | What lags | Traffic | p99 gaps while drained, ms | Ratio at 5 ms (15 for a coordinator) | At 50 ms | At 500 ms | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| `spans` | One worker | `heavy-tail` | 22 to 26 | 0.86 | 1.06 | 0.87 | 67 |
| `spans`* | Three workers | `heavy-tail` | 13 to 16 | 1.00 | 1.00 | 1.10 | 65 |
| `spans`* | A coordinator | `heavy-tail` | 16 to 26 | 0.83 | 0.83 | 0.78 | 119 |
| `mixed`* | Three workers | `heavy-tail` | 49 to 70 | 1.00 | 0.93 | 0.93 | 382 |
| `mixed` | Three workers | `heavy-tail` | 43 to 64 | 0.96 | **1.65** | 0.89 | 234 |
| `per-layer`* | Three workers | `heavy-tail` | 47 to 82 | 0.70 | 0.70 | **1.27** | 148 |
| `per-layer`* | A coordinator | `heavy-tail` | 61 to 64 | 0.82 | 0.95 | **1.38** | **2,667** |
| `per-layer` | A coordinator | `heavy-tail` | 78 to 139 | **1.63** | 0.78 | 0.89 | **535** |
| `per-layer` | A coordinator | `hot` | 55 to 66 | **1.29** | **1.41** | 1.15 | 331 |
| `mixed` | Three workers | `hot` | 37 to 94 | 0.66 | 1.19 | 0.95 | 190 |

With remote experts, `heavy-tail` moves the p99 nearly twofold between drained phases, so those ratios say little. The rows without a star also had a slow host.
In the last two, a coordinator acts on its verdict at once instead of up to 100 ms later. Its ratios in `per-layer` are probably a real miss, and were not traced.

## The rules in 0.14.0

### How delay is measured

While a lane has work, it probes each peer eight times a second. A sample is the time on the wire, without either end's waiting, so a node that is
only busy never seems distant. A link's delay moves only when the last eight samples all lie on one side of it. A surprising sample brings probes every 10 ms,
so a change is believed within about 0.2 s and a round trip. Where most links are slower than that, probes are a round trip apart, up to 0.5 s. A link that is slow again within 2 s of its recovery waits 1 s for the next, and twice as long each time, up to 16 s.

A delay is **far slower** than another if it exceeds twice that plus a margin. It stays so until it is under one and a half times that plus half the margin.

| Whose delay | Is compared with | Margin |
|---|---|---|
| A span's holder | The span's quickest holder, or the lower quartile of all holders if that is more | 2 ms, or a fifth of a step's time for each of its exchanges. So an overloaded site begins to use the next |
| A shard's holder | Likewise | 2 ms |
| A coordinator: the lower quartile of its workers, or a 64th of its quickest peer if that is more | The same figure of each peer that serves | As for a span's holder |
| A coordinator again: the nearest holder of its farthest part | The same figure of each peer that serves and does not lag, for a second | As for a span's holder |
| A group: its nearest coordinator that serves | The nearest group with room | 5 ms |

In step every layer waits for every worker, so each worker also measures its own **toll** from the writes that it receives: the round trip of its median link, plus a layer's mean wait for late packets.
Its echoes tell that figure. A worker is avoided if for 0.75 s its toll exceeds 1.25 times the workers' upper quartile by a fifth of a layer, and by 0.5 ms at least. So at most about a quarter are avoided. The coordinators judge that, and `bench/bad_peers.py` measures it.
A worker is allowed more if its writes are larger, or if all lose packets. One that loses packets again within 10 s of its return stays out for 8 s, and twice as long each time, up to 64 s.

A coordinator or gateway measures six coordinators at a time, and turns to another twice a second. With 100 groups it so takes 50 s to know them all. Until then a group counts as near.

### A runner that computes slowly

| What is slow | Then |
|---|---|
| A runner's own steps, by its cores or its way to the experts | Hubs move its streams away gradually, and at last all. From 2 s later each hub sends it a made-up step every second (every 16 s [in step](../docs/internals/round.md)), and four quick ones in a row bring streams back. If those find it slow after all, its rest doubles, up to 32 s |
