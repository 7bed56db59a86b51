# Long prompts

## The problem

In 0.6.0 a long prompt had one pass of 128 positions on its way, on one thread, so it used one core of the whole cluster. Under
`--traffic heavy-tail` such prompts are the p99 first token.

## Options

| Option | Chosen | Why |
|---|---|---|
| A piece on its way for every span | Yes | All spans work at once. Each keeps its last outputs, so that a failover repeats little |
| All of a worker's threads share a piece's attention, past 2,048 positions | Yes | They leave it when decoding is waiting. Pieces halve past 8,192, to keep that wait short |
| Inside a prompt, only write the last layer's keys and values | Yes | See below |
| Share a piece among a span's holders | No | Each layer of a piece needs that layer's rows of the piece before. Holders would exchange rows after every layer, and caches would have a length for each layer. It could give up to three times the speed; it was not built |

With the first two, the slowest span sets the time. `fernhollow` has six layers that attend to everything, in five spans, and the last span has two: 39
and 47. But nothing reads layer 47's output until the prompt's last row. Skipping it leaves each span one such layer. On one machine with AVX-512 a
28,000-token prompt took 3.0 s before that; I have no later figure from the same machine. A request that scores its prompt still computes every row, and so do layouts with remote experts.

## Results

`bench/faults.py` ran both builds in turn with the same seeds, on 32 virtual AMD EPYC cores with AVX2. Workers had two threads.

| Three runs | 0.6.0 | Now |
|---|---|---|
| First token of a lone 28,000-token prompt, s | 17.9, 16.8, 14.1 | 2.1, 2.0, 1.7 |
| The same on 16 machines of 8 cores with AVX-512, s | 8.6, 8.3, 8.0 | 0.70, 0.68, 0.67 |
| `heavy-tail`: p99 first token, s | 24.4, 10.1, 9.0 | 1.7, 6.1, 5.2 |
| `heavy-tail`: p99 gap, ms | 21.1, 20.4, 21.4 | 17.7, 20.5, 18.3 |

Under load the gain is far smaller, and in two seeds of three short of the half that was wanted. A busy worker gives prompts a third of its
time, and they take turns. A run of 15 s has a few hundred requests, so its p99 is the third or fourth slowest and depends on the seed.

With the lanes computing, and on a machine with AVX-512, `heavy-tail` came out worse: 5.2, 4.7 and 5.5 s against 0.6.0's 3.7, 5.9 and 2.8. The cause was not traced. One suspect is that a lane which
helps with prompts can take a long prompt's piece, and then computes it alone and in turns with decoding.
