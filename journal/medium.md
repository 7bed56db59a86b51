# The medium model and a worker's threads

*Partly superseded in 0.7.0: the limit of memory stands, but an [executor](../docs/internals/architecture.md#a-tokens-path) now schedules the threads.*

## The problem

`medium` made 1.6 times the peer's tokens, and 4 were wanted. Its experts are 98 KB, and 400 streams on 15 workers leave
about 18 rows in a batch. Those rarely share an expert, so a token reads about 15 MB. A core that waits for memory reads 7
to 14 GB/s, and only the 15 lanes were decoding.

Figures are total tokens/s from single runs of 4 to 5 s with 200-token prompts and 400-token answers, on 32 virtual cores
with AVX-512. The host's load moved one build between 8,900 and 11,600, so only neighbouring runs are compared.

## Options

| Design | Result | Against | Kept |
|---|---|---|---|
| Both threads share each batch, taking whole experts, and stay awake between rounds | 11,600 | 9,300 with a batch each | yes |
| They also split the rows for the dense steps (c95ddd5) | 9,600 | 9,300 | yes: the lane does less alone |
| Routes that keep to one replica, so that batches stay whole (109c4dc) | 9,100 | 8,900 | no |
| Only one replica of each span runs, with six threads, for batches of 80 (a temporary switch) | 8,300 | 11,600 | no |
| Weights fetched 16 or 32 KB ahead, to the second-level cache, or as non-temporal | 3% to 6% in the kernel benchmark | | no |

The old pool could not share such a batch. Its threads slept between rounds, so only work of 100 us was worth
sharing, and SwiGLU and the sums ran on one thread between two rounds of products. Now one round does all of a layer's
routed experts.

The first waiting loop yielded. Beside other work it made 2,000 tokens/s, because a lane that yields loses its core for
milliseconds. It now spins for 100 us and then sleeps.

The six-thread design reads 9 MB a token instead of 15, and was expected to win. Six unpinned threads spent too much of a
750 us layer waiting for each other. It also works only where workers share a machine's cores, which real ones do not.

## One primary a span

A worker that runs one short span has fewer weights to keep in its cache, and with a single primary for each span the streams bunch
into convoys, whose size a cap on the batch sets (e13e6a2). Without a cluster, 15 pairs of threads decoded 21,700 tokens/s with
4 layers each, against 17,100 with 12, and five groups of six threads with batches of 80 decoded 24,300. In the cluster, with the
full-length load and one run each:

| Spans, threads, most rows in a batch | Total tokens/s |
|---|---|
| 5 on three replicas, 2, 256: the default | 10,800 and 8,000 |
| 15, 2, 256 or 20 | 6,600 and 6,100 |
| 12, 2, 57 or 26 | 8,000 and 6,800 |
| 7, 4, 64 | 9,100 |
| The default, waiting up to 2 ms for 24 rows | 8,700 |

Convoys did form. But a token waits for its whole batch in every layer, two threads take about 0.5 ms a row, and 17,500 tokens/s allows
23 ms a token. So large batches need six to nine threads each, which means three to five workers with all the cores, and a round trip between two
of these cores takes 600 ns. Spreading a layer's experts over workers instead costs 14 of the 23 ms in round trips.

## Why that stopped short

With no cluster at all, 28 copies of the kernel benchmark (one run, beside some other work) took 1,800 us for a decoding row in batches of 24, and 550 us
for a prompt row. That is 13,500 tokens/s, at about 230 GB/s, which is all that the machine's memory gives. Four times the peer
is 11,000 to 17,500, depending on the hour. With the full-length prompts and answers the cluster made 8,060 against the peer's 4,370. It keeps 19 of its cores in arithmetic. The way on is fewer bytes a
token, and a batch cannot be larger than the streams divided by the workers that are busy.

On a quiet host the cluster made 12,200 to 15,000 and the peer 5,330. At 14,000, a token read about 17 MB of weights and 3.7 MB of cache,
which is 290 GB/s. Batches of 57 would read 10 MB of weights, so even with no wait anywhere that bandwidth would give 21,000 tokens/s: four
times the peer, with nothing to spare.

The six-thread design had lost for another reason than the one given above. [Sharing a layer](sharing-a-layer.md) has the
reason, and [One busy copy](one-busy-copy.md) the second attempt.
