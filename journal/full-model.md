# The full model: the engine's waits assumed a small one

## The problem

The engine was tuned on `fernhollow`, whose layer takes microseconds. A layer of `full` takes 2 ms for one row and about
50 ms for a large batch. The plan was to tune on 16 machines of 32 GiB, but none could be had. The stand-in was `full` cut
to four layers, on one machine; `docs/full-model.md` has the method. It keeps a layer's time and bytes, and has neither
real links nor separate memories.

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

## Open: `per-layer` splits its batches

Three coordinators with four hub lanes and three passes each can cut 400 streams into 36 batches of 11 rows. A row of such a
batch reads 3.4 experts, against 0.95 in a batch of 133. One lane, one pass and several shards a layer should therefore win
wherever links can carry the larger fan-out: 1.3 MB a token with 8 shards, against 0.4 MB. The cost model gives 163
tokens/s for one lane against 115 for four, and no gain from shards at 400 streams. It was never compared in runs, and the
answer depends on real links, so the defaults stay. The planner chooses `spans` for this model anyway.
