# Layouts, routes and batches

*Partly superseded in 0.7.0: the layouts and forwarding stay, but the hub now forms the batches, and the second thread has become an [executor](../docs/internals/architecture.md#a-tokens-path).*

## The problem

Layer N+1 needs layer N's result, so a token's round trips can only be saved by moving attention and its cache to where
the experts are. That leaves the questions of how a step travels between spans, and how rows share a message.

The rivals below were built behind an environment variable: 83c030e has them as measured at 0.3 ms, 9672441 as measured
at 2 ms, and 8a523d9 removes them. Each figure is tokens/s a stream and the p99 gap, from one run of 6 to 10 s of the
Fernhollow load with no smoothing (but for `per-layer` at 0.3 ms). The 0.3 ms runs are on 32 virtual cores, where runs of
one build differ by 15%. The 2 ms runs are on 16 virtual machines, with one thread a worker.

## Forwarding against returning to the hub

| | 0.3 ms | 2 ms |
|---|---|---|
| Each worker forwards to the next: 3 round trips | 125, 16.8 ms | 70 and 73, 28 and 27 ms |
| Each span returns to the hub: 5 round trips | 128, 17.5 ms | 55, 31 ms |

At 0.3 ms the workers are the limit, so time on the wire only shortens their queues and the two tie. At 2 ms forwarding
wins by 30%, and it sends a sixth fewer bytes. The earlier design study's simulation had 131 against 84. Forwarding's price
is that the hub no longer sees where a step is stuck, which [the standby](standby.md) answers.

## `per-layer`: a layer on few workers against many

| | 0.3 ms | Bytes a token | 2 ms |
|---|---|---|---|
| A whole layer on each of 3 workers | 35.0, 32 ms | 22,500 | 4.4, 483 ms |
| Each layer cut in 5 shards | 29.7, 38 ms | 56,000 | 4.3, 266 ms |

A row then goes to about three workers and waits for the slowest. Whole layers are the default for light models. The
2 ms runs do not separate the two: both were still reading their first prompts, since a lane then had only two prompt
passes in flight. It now has six. With 2 ms injected on one machine with AVX2 only, whole layers then gave 9.0 and
five shards 8.6.

## What batching and the overlap gain

| At 0.3 ms | With | Without |
|---|---|---|
| Batching, `spans` | 125, 16.8 ms | 70, 22.4 ms |
| Batching, `per-layer` | 35.0, 32 ms | 24.5, 61 ms |
| The shared expert during the dispatch, `per-layer` | 35.0, 32.3 ms | 35.2, 32.4 ms |

"Without" runs each decoding row as a pass of its own. The overlap gains nothing measurable on this model: the shared
expert is a few microseconds of a 580 us hop. It stays because it costs one state in the pass, and for `full` the
shared expert is a 20 MB read.

## How large a batch

Taking whatever is waiting looked obviously right, and let streams clump into a few convoys of 25 rows or more, with
idle workers in between. Caps of 10 and 16 rows alone only moved time from computing to queueing (110 and 100 against
111). A cap pays once the second thread takes the overflow: 121 and 115, in the same series. The cap is 20 rows, or half
of a longer queue, because at 1,600 streams reading the weights for more rows matters most.

In `per-layer` a pass keeps its rows for 48 trips, so three are in flight on each lane. A finished pass first waited 150
us for its streams to come back from the hub. Sampling them takes about that long, so a single newcomer often took the
slot and the whole group waited for the next. It now waits two turns of the lane instead.

## Prompts

Prompts are a third of all rows. Taking turns with decoding on one thread, they were the main source of jitter. They
now run on a second thread where a worker has one. Splitting each batch between two threads was not built: a
`fernhollow` layer takes about 40 us, which is the cost of waking a thread. [Larger models](medium.md) do split it.
