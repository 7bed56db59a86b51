# Guessed rows join a cache only by their tokens

## The problem

Every token waited for a whole trip round the cluster. A token depends only on the logits, the seed and the position, so a guess can be checked exactly.
But a cache never shrinks and a mirror never overwrites, so one wrong row would have stayed for good.

## The commit point

| Option | Why not |
|---|---|
| Roll a cache back | Mirrors, shared blocks and the disk would all need to learn it |
| Keep guessed rows past the length, and let the next stamp's position confirm them, as a prototype did | Hubs and runners both make stamps. Its safety would rest on every path of recovery |
| **Keep their tokens with them, and confirm rows only for the same tokens** | |

So `CacheRows` decides alone, whoever sends the step. It also refuses to guess over valid rows, which a new driver that steps back would otherwise do.
Guesses travel in a column of their own, which a runner of 0.13.1 drops unread. So hubs need not know their runners' versions.

## The drafter

It scans the text with `wmemchr` and keeps no index. In 47 model-written requests, Granite's next token followed a match this often:

| Matched tokens | 1 | 2 | 4 | 8 to 12 | 32 | Fitted as m / (m + d), with d |
|---|---|---|---|---|---|---|
| One match, in the prompt | 0.40 | 0.59 | 0.72 | 0.85 | 0.99 | 1.5 |
| One match, in the answer | 0.24 | 0.43 | 0.62 | 0.77 | 0.96 | 3 |
| Several that agree | 0.56 | 0.79 | 0.92 | 0.98 | | 0.8 |
| Several that differ | 0.12 | 0.19 | 0.16 | 0.47 | | 9 |

A vote among matches that differ raised the first 0.12 to 0.14, and was left out. The gain of a grammar's forced text was not measured by itself.

## The price

| Rule | Result on the tuning requests |
|---|---|
| Round trips counted from the layout are free | Where the runner happened to hold the experts, it guessed 1,079 tokens for 128 accepted, and lost 9% |
| That is only a forecast, and the steps' times correct it | 682 for 127, and still a loss of 12% in that run of 310 tokens. It learns within seconds, which is slow for short answers |
| Raise the geometric mean of all streams' rates | 40 streams gained 0 to 3% on mixed work, and prose among them lost 12% |
| The other streams' time counts 1.5 times | On other requests, mixed work gained 13% and prose lost nothing. The requests' prompts were shorter too |
| **So does the stream's own** | A lone stream kept its rate with half the guesses, and its p99 gap fell from 14.3 ms to 11.9 |

The last change was prompted by the built-in requests, where lone streams had p99 gaps of 18.9, 14.0 and 115 ms against 0.13.1's 12.4, 11.8 and 97. It was chosen on the tuning requests.
The run of 40 streams came before it, and their prices differ by under 1%.

## Smoothing

Arrivals of 12 lone Granite answers were recorded, stretched and replayed through each rule. These are p99 gaps in ms.

| A plain step takes | No guesses | Unsmoothed | By the average gap | The last held tokens go slowly | **By the steps that give one token** |
|---|---|---|---|---|---|
| 8 ms | 11.2 | 28.3 | 13.9 | 12.5 | 12.5 |
| 24 ms | 36.4 | 84.8 | 56.6 | 39.7 | 37.5 |
| 48 ms | 81.0 | 169.6 | 131.8 | 117.0 | 89.1 |

## Its gain by itself

These compare `auto` with `off` in one build, in the runs of [the manual](#measurements). Other work on the machine moved rates by a tenth or more.

| | Mixed work | Edits | Prose | Accepted of guessed | p99 gap |
|---|---|---|---|---|---|
| One stream | 1.21; 1.11 | 3.22; 1.49 | 0.95; 1.12 | 59%; 41% | 1.10; 1.30 |
| One in `mixed`, 2 ms apart | 1.32 | 7.93 | 0.96 | 25% | 1.01 |
| 40 streams | 1.13 | 1.47 | 1.00 | 84% | 0.86 |

An earlier build gained 1.77 on seven tuning requests with answers of 200 tokens, which had more edits.

Random weights do not flatter a benchmark. On 16 cores, the Fernhollow model with 250 users guessed nothing. With seven workers, `scale` guessed nothing, and `wire` 15 tokens in 11,561, all wrong.
With guessing on, they made 0.88 and 1.28, 1.23 and 1.05 times the rate without it. That is the machine's noise, so these runs cannot show a loss as small as 2%.

## What is left

A lone stream's mixed work gains less than the 1.4 times that was wanted. Granite's second row reads mostly other experts, so short guesses barely pay.
A stream with a grammar also reads the head once for each accepted token, which its price leaves out. Its masks could be found ahead, and its rows drawn together.

## The rules in 0.14.0

### What is guessed

The **drafter** finds the longest earlier match of the stream's last tokens, and guesses what followed it. With a schema or tools it first guesses the text that
the grammar forces. It never uses another stream's text, or a model's own draft layer.

Each token's chance follows from the match's length and its rivals, and from how the stream's earlier matches fared. The hub gives each length of guess a **price**: what
the longer pass costs all streams in it. That follows from the model's shape, the group's streams and the measured time of steps with and without guesses.
The drafter takes the length with the most expected tokens for its price. So guesses shorten as the load grows.

Nothing is guessed for flex streams, or while [the budget](../docs/internals/scheduling.md) holds back prompts or people's streams.

| Stream | Who guesses and draws |
|---|---|
| In one stage, without a grammar | [Its runner](runners-draw.md#runners-that-draw), from the text in its permit |
| With a grammar | The hub. It draws one row at a time, since each mask follows from the token before |
| Any other | The hub, which draws all of a step's rows together |

### Guessed rows

Guessed rows lie past a cache's length, with the tokens that made them. They join the cache only when a later step names the same tokens as drawn.
Until then they are not mirrored, offered, shared or saved. They never replace a valid row or complete a block, and never take a stream over 64 tokens past its saved ones.
A runner of 0.13.1 ignores a step's guess, and that step gives one token.

### Measurements

    bench/speculation.py lone --model GRANITE --other OLD_MOEHUB    # or far, or crowd

These are a stream's rates over those of 0.13.1, with Granite 3.1 1B on six or eight cores of a busy AMD EPYC (Zen 5). The requests are model-written and model-labelled.
Answers were cut at 45 to 160 tokens, and were the same in all programs. Each row is one run.

| Shape | Mixed work | Edits | Prose | Mixed work with it off | p99 gap, ms | In 0.13.1 |
|---|---|---|---|---|---|---|
| `lone`: one stream, the first nine requests | 1.33 | 3.51 | 1.04 | 1.10 | 11.9 | 11.6 |
| The other nine | 1.16 | 1.43 | 1.23 | 1.04 | 13.5 | 11.5 |
| `far`: one stream in `mixed`, 2 ms apart | 1.40 | 8.05 | 0.96 | 1.06 | 101 | 98 |
| `crowd`: 40 streams | 1.12 | 1.47 | 1.00 | 1.00 | 93 | 137 |

A guess that fails lengthens its step, so a lone stream's p99 gap rises a little. With random weights next to nothing is guessed: [the journal](speculation.md) has those runs.
