# The full model: the engine's waits assumed a small one

This is the work up to 0.6.0. [Experts in step](experts-in-step.md) replaced its layouts.

## The problem

The engine was tuned on `fernhollow`, whose layer takes microseconds. A layer of `full` takes 2 ms for one row and about
50 ms for a large batch. Most tuning was done on `full` cut to four layers, on one machine. That keeps a layer's time and
bytes, and has neither real links, separate memories, nor passes as long as the real ones.

## Hedges against a healthy primary

A standby steps in after the usual silence plus four deviations. Batches of a heavy model vary too much for that, and a
hedge doubles the reading that made the primary slow.

| `spans`, 4 layers | 1 stream | 32 | 400 | Hedged steps a token at 400 | Sent a token at 400 |
|---|---|---|---|---|---|
| The learned limit alone | 97 tokens/s | 565 | 1,231 | 0.38 | 46 kB |
| At least one core's time to read a layer, 250 ms (cf6235d) | 88 | 440 | 1,570 | 0 | 29 kB |

Nothing was hedged at 1 or 32 streams in either run, so those columns show the noise: about 25%. That is as large as the
gain at 400, and the counts of hedges and bytes are the evidence. The price is that a frozen worker costs 250 ms, which is
less than one token under load. For `fernhollow` the floor is 78 us, below the limit's own margin.

The dispatcher has the same floor. Without it `per-layer` sent 67 kB a token at 400 streams against 41 kB at 32, which
points to repeated calls. It was not measured with the floor.

## The last-resort wait

`patience_us` grew with the bytes that a token reads, to 38 s for `full`. That is longer than `stall_timeout_s`, so a
reader would have had an error before its lost step was sent again, and a dead driver's caches would have stayed for hours.
It is now at most 5 s. A hub still waits eight times its usual step, and asks the runners whether a late step is queued
before it resends. This was found by reading, and no run of `full` has tested it.

## `per-layer` split its batches

Three coordinators with four hub lanes and three passes each cut 400 streams into as many as 36 batches of 11 rows. A row of
such a batch reads 3.4 experts, against 0.95 in a batch of 133. These runs had four layers, 15 workers and 3 coordinators of
one thread, a 2 ms round trip and 8-token prompts. Each is one run of 1, 2 and 4 s; a repeat was 10 to 40% faster.

| Tokens/s in all | 1 stream | 32 | 400 | Sent a token |
|---|---|---|---|---|
| `spans`, which the planner chose | 30 | 274 | 536 | 51 kB |
| `per-layer`, 1 shard, 4 lanes, 3 passes (the defaults of a245ac9) | 32 | 284 | 604 | 43 kB |
| 16 shards, 1 lane, 3 passes | 49 | 292 | 845 | 117 kB |
| 8 shards, 1 lane, 1 pass | 50 | 303 | 1,216 | 107 kB |
| 16 shards, 1 lane, 1 pass | 52 | 325 | 1,291 | 122 kB |
| **32 shards, 1 lane, 1 pass** (37cd68b) | 49 | 402 | 1,523 | 123 kB |

With so few batches, it is the shards that keep all workers busy. Sixteen shards on 15 workers give one worker twice the
work of the rest, and the layer waits for it; 32 give it three against two. The price is 2.5 times the bytes on the links.

The cost model predicted 325 to 329 for every `per-layer` row at 400 streams. It let rows arrive at a worker one by one, from
all layers, so they shared no reads. In fact a call brings a whole batch for one layer. For large experts it now queues whole
batches, and it takes 300 G multiply-adds/s a core for their wide matrices, where the 56 fitted on small ones was five times
too low. With no further fitting it gave 1,329, 1,326 and 1,484 for the last three rows.

On 11 real machines the gain over `spans` was 20% at 400 streams, not the 180% seen here, and `spans` won at 1 and 32. One machine's
shared memory was the only limit in these runs, so they rewarded fewer reads alone. At their measured rate the real links take 8 ms of a layer's 24.
Eight shards did as well as 32 there.

The model was 20 to 44% too high for `per-layer` at 1 and 32 streams on those machines. It had left out that a layer waits for
the last of its replies. Adding the constant already fitted for that on small models brought all six cases within 13%. It is
still 14 to 21% too low for `spans` under load, where we guess that streams bunch into larger batches than it expects.

## The planner chose `per-layer` for 32 streams

On the 11 machines `spans` was 40% faster there, and `init` chose `per-layer`. There were two causes.

- **`init` compared unfairly.** It gave coordinators the third of a machine that `per-layer` needs, and kept that layout if it
  won. With that memory gone five spans no longer fit, so the rival was nine spans on ten workers: 73 predicted tokens/s
  instead of 83. Each layout is now judged with the memory that it would get.
- **The model dealt experts evenly.** Eleven rows touch 36 experts, which fall on eight shards by chance. The largest call has
  six or seven where the mean is 4.5, and the layer waits for it. With 133 rows nearly every expert is read, and chance has no say.
  The new term is the expected maximum, and has no fitted constant.

| `per-layer`, tokens/s | 8 shards: 1 stream | 32 | 400 | 32 shards: 1 stream | 32 | 400 |
|---|---|---|---|---|---|---|
| Measured | 5.5 | 87 | 337 | 5.9 | 96 | 342 |
| Predicted before | 5.8 | 98 | 331 | 5.8 | 94 | 308 |
| Predicted now | 5.6 | 89 | 328 | 5.7 | 88 | 305 |

It helps eight shards and costs accuracy for 32, and the form was chosen with these six figures in view. `spans` is still
predicted at 108 for a measured 126. Uneven routing would explain that at 400 streams, but it speeds up both layouts, so it
was not added.

## A long pass looked like silence

A runner with remote experts sent its standby nothing between passes, to save messages. That suits a pass of 10 ms, but a
pass of `full` takes a second, and the standby repeated it. The count of hedged steps hid this, since it counts only those
that win. The bytes gave it away.

| `per-layer`, 400 streams | Silent | Showing life |
|---|---|---|
| `full`, 4 layers, 5 workers of one thread | 512 tokens/s, 136 kB a token | 615, 107 kB |
| `medium`, 15 workers, 0.3 ms, two runs each | 5,163 and 4,369, 59 kB | 6,083 and 5,072, 46 kB |

## Prompts that started and then stalled

Prompts take turns, 128 positions each. When 400 users each sent 1,000 tokens or more to the four layers, a turn came less
often than `stall_timeout_s`, and 123 readers got `stalled` in 50 s. Admission had let all of them in, because the planned
streams are always let in.

Calling a queued prompt "progress" would have hidden real stalls. Refusing by the measured wait comes too late, since a burst
is in before the first wait ends. So a coordinator now bounds the positions on their way, from the cost model (61e16cc). The
same load then had no stall, and the excess got 429. The bound believes `threads` and `speed`: with 60 threads declared on 32
cores and one memory, 48 layers of 64 experts still had 5 stalls in 50 s.

## Loading

Threads took a layer each, and a shard has one layer, so `per-layer` loaded on one thread. Threads now share the experts.
Five workers of 9 GB on one machine were ready in 17 s instead of 44.

## On 16 machines

The first real runs had 11 machines (22bfdd2), because no more could be had. The next had 16 (2bdc861). `spans` used the five extra
workers, and `per-layer` hardly did.

| Tokens/s in all; means where there were two runs | 1 stream | 32 | 400 | Workers busy at 400 |
|---|---|---|---|---|
| 11 machines, `spans` | 10.1 | 126 | 285 | |
| 11, `per-layer`, 32 shards | 5.9 | 96 | 342 | 39 to 84% |
| 16, `spans` | 10.6 | 156 | 368 | |
| 16, `per-layer`, 32 shards | 3.8 | 95 | 390 | |
| 16, 16 shards | 5.0 | 100 | 389 | 32 to 68% |
| 16, 8 shards | 5.0 | 91 | 328 | Up to 51%, and several were idle |
| 16, 16 shards, 5 coordinators | 4.0 | 98 | 372 | 37 to 82% |
| 16, 16 shards, 2 hub lanes | 5.0 | 100 | 349 | 50 to 83% |

I expected more batches in flight to fill the idle time. They did, but smaller batches share fewer reads, and the rate stayed
where it was. With 8 shards, which the cost model chooses for this network, the workers beyond the eighth add little.

## Figures of 0.7.0

### Speed on 16 machines

These are virtual AMD EPYCs of 8 cores, whose threads read 7 to 24 GB/s, with round trips of 2.1 ms and links of 0.8 Gbit/s. The first three rows ran in turn,
for 5 to 12 s of `moehub bench --workload` with prompts of eight tokens.

| Tokens/s in all | 32 streams | 400 | First token of a lone 1,000-token prompt |
|---|---|---|---|
| **`spans`, as preflight advises** | 215, 191, 231 | 501, 463, 503 | Median 3.3 s; 14 of 17 under 4 s, worst 6.9 |
| `mixed`, one stage | 89, 95, 96 | 631, 664, 589 | 5.1, 7.5 s |
| 0.6.0, `spans` | 159, 161, 166 | 391, 403, 383 | 10.3 to 11.2 s |
| 0.6.0, `per-layer` | | 358 | |

- If your cluster is always full and prompts are short, try one stage. Every layer then waits for the slowest machine, so on shared hosts its rate has fallen as low as 372.
- With a worker killed, all 400 answers in `spans` equalled 0.6.0's without a fault. Eight were compared with the reference, and were equal.

### Speed on one machine

This is `full` cut to six layers, with 15 workers, 0.3 ms added and 400 streams with short prompts. The slow worker is stopped for every other
millisecond, and the frozen one for 2 s.

    bench/large_experts.py build/moehub --seconds 4

0.7.0 and 0.6.0 ran in turn, three times each, on 32 cores of an AMD EPYC with AVX-512. An answer of 0.7.0 was checked in each case.

| | Tokens/s in all | Median gap, ms | Longest pause, ms |
|---|---|---|---|
| 0.6.0, `per-layer`, its better layout | 1,158; 994; 958 | 328 to 408 | 439 to 514 |
| `mixed` in one stage, the default | **2,088; 1,687; 1,688** | 190 to 232 | 222 to 292 |
| With the slow worker | 1,986; 1,689; 1,788 | 204 to 234 | 236 to 264 |
| With the frozen worker | 1,687; 1,582; 1,781 | 218 to 240 | 339 to 470 |
| After a worker is killed | 1,588; 1,688; 1,888 | 207 to 230 | 258 to 502 |

[The planner](../docs/operating/planner.md#what-real-models-need) says what hardware 400 streams at 25 tokens/s need.
