# Cutting the model and placing its parts

## The problem

Fifteen workers, each with room for 10 of 48 layers, must hold every expert on two machines, and go on doing so while
workers die, return, drain and are added. There is no leader to decide, and a wrong drop stops every stream.

## A fixed cut and a moving placement

Attention caches, routes and handshakes all name spans, so cutting again would invalidate every cache at once. The cut
is therefore three numbers in the cluster file, chosen once, and only who holds each part changes. The price is that a
cluster which grows keeps the round trips of its first cut until it is stopped.

Among the cuts that fit, a cost model chooses. Each thread is a server that takes all waiting rows as its next batch,
and pays once for each link, layer and expert that the batch touches. That one rule covers both round trips on small
models and memory traffic on large ones. A finer cut must promise 5% more speed to win. The constants are in
`plan/cost_model.h`; they started from the earlier design study's measured costs.

In `per-layer` a shard is one whole layer by default. The earlier design study's simulation gave 37 tokens/s with each
layer on two workers, against 12 with every layer on all 15, though the second also ran as one batch. The planner tries
finer shards too, and takes them when a layer fits on no worker or the cost model prefers them.

## Calibrating the cost model

The first comparison with runs ([the table](#measured-and-predicted)) found the right choice and the wrong speeds. On the AVX-512
machine at 0.3 ms, `fernhollow` was predicted at 185 tokens/s a stream in `spans` and measured at 115, and at 15 in
`per-layer` against 36. The errors had opposite signs, so no scaling could fix them. Two guesses about structure were wrong.

- **Threads multiply a worker's speed.** That holds only for heavy models. With a light one the second thread takes prompts
  and overflow, which gains about 20%, and further threads gain nothing.
- **Each shard costs a message.** Rows for one peer share a write. The model said that 5 shards a layer would cut
  `per-layer` to 42% of its speed, and the run kept 91%. Messages are now counted by peer.

Then a coordinate search fitted six constants and the AVX2 machine's `speed` to 27 runs, by least squares of the log
ratios, with a weak pull toward the old values. The two AVX-512 runs weighed six times as much, and `tiny` in 8 spans 0.3.

| Constant | Before | After |
|---|---|---|
| Multiply-adds a microsecond | 80,000 | 56,000 |
| Bytes from memory a microsecond | 10,000 | 10,000 |
| A row in a layer, µs | 0.6 | 0.2 |
| A message, µs | 25 | 4 |
| A row in a message, µs | 0.3 | 0.2 |
| Sampling a token, µs | 15 | 28 |

These are fitted values, not separate measurements. Three later runs were left out of the fit, and were predicted 2% (`fernhollow`
in 10 spans), 18% (`medium` in 10 spans) and 35% (`medium` in `mixed`) too high. The fit cost some accuracy on four layers
of `full`: for 400 streams in `spans`, measured at 1,570 tokens/s, the prediction fell from 1,042 to 901.

`medium` in `spans` stays over-predicted, and we did not find why. Thirty worker threads on 32 virtual cores may not each get a
whole core, or two threads may share a pass poorly. The model also misses what 8 spans cost `tiny`: it predicts the speed of
4, and the run gave 54% of it. The 5% that a finer cut must promise is what keeps that choice right.

## Packing

Extra copies follow EPLB's rule: the next copy goes to the part with the most load for each holder, on the least loaded
worker. EPLB packs from nothing into equal slots. Ours must start from what is already loaded, on unequal machines, so
required copies can get stuck. We drew 20,000 tight random groups (3 to 6 parts of size 9 or 10, 3 to 5 workers of unequal
memory, two copies), and an exhaustive search found that 11,080 fit.

| Method | Refused although they fit |
|---|---|
| Least loaded worker first | 2,239 (20%) |
| Then hand one worker's part on to another, to make room | 643 (5.8%) |
| If that fails, start again with the worker that has most room | 401 (3.6%) |

We kept the last. An exact search is exponential, and when the cut is open a refusal only moves on to a finer cut. A
[bounded search](bugs/known-26-planner-refuses-tight-clusters.md) was added later.

## Wrong guesses

- **Load alone should decide the extra copies.** On `tiny` with six workers that gave the span with the full-attention
  layer four copies and the other two. A test that killed two workers lost a whole span, though three and three would
  have fitted. Now every part gets a third copy before any gets a fourth, and only measured load can take it away.
- **One margin suits all moves.** With 25% against flapping, a random-fault test ended at 2, 3, 3, 3, 4 copies for good,
  because the span with four is heavier. Estimated loads do not wander, so they now need only 5%.
- **A part should always wait for its streams before it is dropped.** While another part has no holder, streams are
  paused and cannot leave. Repair took 11.2 s with a grace of 1 s, the rest being `drain_time_s`. It now skips that wait.
- **A worker that any hub avoids is slow.** On an overloaded machine status named 9 workers of 16. It now takes most
  hubs' verdicts over a few seconds.

## Liveness

Coordinators call the roll five times a second and only an answer counts, so one pair of messages gives the report, the
round trip and the clock offset, and a link that works one way counts as broken. The calls are spread out: made all at
once to 200 workers on a busy machine, they measured 25 ms, and they share a thread with saving. Time in which a
coordinator was itself not polled is taken off everyone's silence, so waking from a pause loses nobody.

The proposer saves nothing, and a new one starts from the workers' reports. Confirmations for a drop pass through the
proposer instead of between workers. That is as safe, since they hold only under one plan number, and workers need no
links for it. A drain keeps its flag on the drained node and drops no weights, so no agreement is needed, undraining is
instant, and a restart clears it.

## Two proposers at start-up

Once, on a loaded machine, three workers swapped parts 0.3 s after starting. Whichever coordinator first hears every node proposes, and the first in
order takes over moments later. It had heard only some workers report that plan, and placed the rest afresh: in the simulator, on 16 of 40 seeds. Every
coordinator makes the same first plan, so a new proposer now completes it when all reports agree with it.

## Measured and predicted

Figures are tokens/s a stream with 400 streams: measured, then predicted in brackets. Each is **one run of 4 s with the engine of 0.6.0 or earlier**,
on 32 cores of an AMD EPYC with AVX2, so differences under 15% may be noise. `medium` had prompts of 100 tokens. Answers were not checked.

    bench/layouts.py build/moehub fernhollow 0.3,auto 0.3,per-layer 2,per-layer,shards_per_layer=5
    moehub plan --preset fernhollow --rtt-ms 0.3 --set workers.threads=2 --set workers.speed=55 --set coordinators.speed=55

| Preset | Layout | 0.05 ms | 0.3 ms | 2 ms |
|---|---|---|---|---|
| `tiny` | **4 spans (chosen)** | 348 (319) | 346 (316) | 172 (184) |
| | 8 spans | 188 (318) | | |
| | `per-layer` | 284 (228) | 183 (198) | 52 (59) |
| | `mixed` | 191 (136) | 138 (123) | |
| `fernhollow` | **5 spans (chosen)** | 72 (65) | 70 (65) | 68 (60) |
| | 10 spans | 54 (56) | | |
| | `per-layer` | 40 (34) | 29 (30) | 9.0 (9.8) |
| | `per-layer`, 5 shards a layer | | 26 (27) | 8.6 (9.7) |
| | `mixed` | | 25 (21) | 7.3 (9.1) |
| `medium` | **5 spans (chosen)** | 8.2 (11.5) | 7.9 (11.5) | 9.3 (11.3) |
| | 10 spans | 8.4 (9.9) | | |
| | `per-layer` | 8.0 (5.9) | 8.0 (5.8) | 6.1 (5.1) |
| | `mixed` | 4.6 (6.2) | | |

With AVX-512 VNNI, `spans` was at least 1.4 times as fast as `per-layer` in all nine cases.

## The rules in 0.14.0

### How parts are placed

`moehub plan --config FILE` prints the result.

1. Every part gets `min_copies` copies. Each copy of a span reserves caches for all the planned streams, and for at
   least one whole context. If that does not fit, the cluster is refused, with the shortfall in bytes. So that a cluster
   that has lost workers can restart, a node only logs the shortfall if the file fixes the cut, unless it is a
   coordinator with an empty `data_dir`.
2. The remaining memory takes a third copy of every part, and then more copies of the busiest.
   [Large experts](../docs/internals/round.md) get at most three.
3. A part that falls short of `min_copies` takes the place of another's extra copy. A worker drops a copy only when two
   others keep it, or when one does and some part has had no copy for as long as a load may take (below). So a group with
   room for exactly two copies of everything may be unable to restore a second. If all of a part's copies stay in one rack for that long, while no
   worker comes or goes, another part gives up its second copy for the time of two loads.
4. When a worker is more than half busy, an extra copy moves to a part that measures clearly busier.
5. A worker's `memory` counts as it was when that worker started. A part that it fails to load goes to another, and it
   tries again whenever it has room left, or after a minute if the part is needed.
6. A worker's parts stop counting as copies if it keeps dying while it loads, or if one load takes 25 s plus a second for
   each 20 MB. A spare then stands in.

The coordinator that decides is the first by name among those that reach the most workers.
