# Long prompts

## The problem

In 0.6.0 a long prompt had one pass of 128 positions on its way, on one thread, so it used one core of the whole cluster. Under
`--traffic heavy-tail` such prompts are the p99 first token.

## Options

| Option | Chosen | Why |
|---|---|---|
| A piece on its way for every span | Yes | All spans work at once. Each keeps its last outputs, so that a failover repeats little |
| A worker's idle threads share a piece's attention, past 2,048 positions | Yes | They leave it when decoding is waiting. A heavy model's pieces halve past 8,192, to keep that wait short |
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

## Several at once

With the lanes computing, `heavy-tail` came out worse than 0.6.0: 5.2, 4.7 and 5.5 s against 3.7, 5.9 and 2.8. My guess was that a lane took long pieces and
computed them in turns with decoding. That was wrong: a trace of every piece showed the lane taking 0 to 2 of a prompt's 417.

The trace showed two other things. A prompt of 28,000 tokens took 11.6 s when three long ones met on one holder, and one of 21,000 that was alone took 2.4 s. Only one
piece at a time could have the team of threads, and the halved pieces of two prompts were put into one pass, so colliding prompts shared one thread while
the other stood by. And under load the team gained nothing: a piece took as long with it as without, because its helper was decoding or waiting for a core.

These are p99 first tokens in seconds, over 30 s on 32 virtual AMD EPYC cores with AVX2. Each column is a seed, with all its rows run in turn.
2eaa491, 7324df5 and 7678f37 have the variants behind switches.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 0.6.0 | 12.1 | 8.8 | 5.1 | 11.1 | 7.8 | 4.4 |
| Pieces no longer wait for the team, but all ask for help | 7.3 | 7.7 | 4.4 | | | |
| Also whole pieces, twice as many on their way, and half of a busy thread | 6.6 | 5.7 | 4.3 | | | |
| Half of a busy thread, and never any help | 6.0 | 4.3 | 2.2 | | | |
| That, but idle threads help, and a lane keeps more of the decoding | | | | 4.9 | 3.7 | 2.0 |
| That, with three quarters of a busy thread, and help even while the lane decodes | | | | 4.1 | 3.6 | 1.6 |
| Three quarters, no help, whole pieces, and threads at a niceness of 4 instead of 10 | | | | 2.9 | 1.9 | 1.6 |

Single runs of 20 s on AVX-512 then parted the last row. With whole pieces and a niceness of 3, a third, a half and three quarters of a busy thread gave 1.5, 1.3 and 1.5 s
against 0.6.0's 6.5, so the share stayed at a third. A 30,000-token prompt took 2.0 s there, and 4.6 s at a niceness of 10.

The niceness had come from 0.6.0's side thread, which only helped. On 8 cores shared with 24 busy loops, 10 made the p99 gap 119 ms and the p99 first token 3.5 s, where 0
gave 70 ms and 0.5 s. That probably explains pauses of up to 18.7 s that were seen on an overloaded machine, but those were not reproduced.

A runner also tells a hub whether it has a long prompt, and a new long prompt takes another holder if it can. In one pair of runs on a busy machine, the longest
prompts took 5.6 to 7.3 s with that and 6.1 to 9.4 s without.

Not built: a kernel that attends for several of a prompt's rows at once. A profile showed the present one spread evenly over its multiply-adds at any context, so I expected a third at most.
