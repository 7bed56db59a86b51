# The main job and its target

## The problem

The job is the Fernhollow run: 400 streams on 16 machines, with 0.3 ms added to every round trip. The customer needs 25
tokens/s a stream. The aim was 150, with a p99 gap of 10 ms. A hub that visits workers once a layer pays 48 x 0.3 =
14.4 ms before any arithmetic, so a p99 gap under 14.4 ms shows that the design, not the tuning, has changed.

The p99 gap is the number to watch, but a percentile can hide a freeze, so every report also has the longest pause, the
slowest stream's rate and the time to the first token.

## What was read

DeepEP separates starting a dispatch from awaiting it, so that other work fits between; the span pass does the same.
StepMesh is built round one batched push and pull for each layer. Petals keeps whole layers and their caches on a server,
lets a server push its output straight to the next, and has the client keep every input so that a lost cache can be made
again. The `spans` layout takes the first two from it, and replaces the third with a mirror.

## The baseline

The baseline is e2f3984 with `--layout per-layer`: the first commit at which that layout does the whole job. The layouts
share one span runner and were written together, so it already has hedged expert calls and mirrored caches. It is a
stronger baseline than a first attempt at the textbook design would have been.

## From bottleneck to bottleneck

Each step carries the time that it queued and computed at each hop. The figures are tokens/s a stream and the p99 gap,
from single short runs on 32 virtual cores with AVX-512, which differ by 15% with no change at all.

| State | Figures | What the budget and the profile showed |
|---|---|---|
| `spans`, one thread a worker | 94, 24.6 ms | Workers 96% busy, four fifths of it in kernels that ran half as fast as they do alone |
| Prompts on a second thread | 107, 18.6 ms | The second thread was 48% busy: standbys were repeating prompt pieces |
| Signs of life during side passes, passes of 20 rows, overflow to the second thread | 125, 16.8 ms | 26 of the 32 cores in use |
| Even gaps ([journal](even-gaps.md)) | 112 to 135, 10.7 to 13.1 ms | Lanes were interrupted, and moved away from their caches |
| A core for each lane ([journal](cores.md)) | See [earlier trials](earlier-trials.md#against-the-baseline) | |

The wrong guess was that round trips would stay the limit. In `spans` they are 0.9 ms of an 8 ms token. A token reads
about 2 MB of weights and cache rows, 15 cores together read 147 GB/s, and each of them gets under half of what one
gets alone. The next wrong guess was that the goal of 150 needed fewer bytes a token or more machine.

Two things did not help. Putting the heap and the caches in huge pages (jemalloc with `thp:always`) gave 113 and 98
against 115 and 94 without: what it saved in address translation it spent clearing pages. A longer time slice (2 ms)
made batches larger and standbys more nervous, and gave 89 against 99.
