# The small model's first token

## The problem

Since lanes poll, the Fernhollow run's median first token had come 1.5 to 2 times as late as 0.9.0's, although those lanes have cores of their own.
[Turning the polling off](one-team.md#the-small-models-first-token) mended that and cost a tenth of the rate.

All figures are from 32 virtual cores of an AMD Zen 3 with AVX2. Fresh clusters of one build differ by 15%, so the variants took turns in one running cluster:
2 s each in random order, four to six times, without the first half second. Equal variants then agree within about 3% in rate. Only rows of one table can be compared.

## Where the time went

A prompt is eight pieces, which pass five spans one after another, so a first token takes about twelve pieces' time. A piece took 6.1 ms: 0.8 until a thread began it,
and 4.7 in its layers, against 3.7 with less competition.

The competition was decoding. A lane with 1 ms of backlog handed a batch to a thread, and did not count the prompts that its threads already had.
Such a batch took 0.95 ms where the lane, which keeps its core and its caches, took 0.46. These batches were a sixth of the decoding but half of the threads' work. The threads share 17 cores
with the coordinators, and waited for one for 4.3 s in each second while 4.5 cores were idle. Our explanation for the polling's part is that Linux searches less
for an idle core the busier the machine looks. That was not tested, but without polling the threads waited a third less for each second that they ran.

## Options

| Variant | Tokens/s | p99 gap, ms | First token: median, p95, ms | Threads' wait for a core, s/s |
|---|---|---|---|---|
| As it was | 44,900 | 13.2 | 120, 195 | 4.3 |
| Pieces of 64 rows | 43,600 | 13.6 | 137, 228 | 5.2 |
| Both of a worker's threads on one core | 46,500 | 13.1 | 132, 215 | 4.8 |
| Each worker's helper on a core of its own | 46,900 | 13.6 | 119, 195 | 4.0 |
| That, and prompts get 90% of a contested thread | 45,000 | 14.4 | 105, 144 | 4.1 |
| That, and hubs and helpers never poll | 45,200 | 13.9 | 108, 161 | 3.8 |
| That, and no lane polls | 41,100 | 13.8 | 96, 178 | 3.3 |

The other way is to hand over less. The two figures are the backlog at which a batch goes to idle threads, and beside a busy one.

| Backlog, ms | Does a piece make a thread busy? | Tokens/s | p99 gap, ms | First token, ms | Wait for a core |
|---|---|---|---|---|---|
| 1, 3 | no | 43,500 | 12.7 | 110, 162 | 3.9 |
| 2, 5 | no | 42,300 | 12.7 | 87, 170 | 1.9 |
| 3.5, 8 | no | 39,900 | 12.6 | 76, 104 | 1.0 |
| Never | | 37,900 | 14.2 | 80, 108 | 1.2 |

| Backlog, ms | Does a piece make a thread busy? | Tokens/s | p99 gap, ms | First token, ms | Wait for a core |
|---|---|---|---|---|---|
| 1, 3 | no | 40,300 | 14.7 | 149, 282 | 5.1 |
| **1, 5** | **yes** | 41,300 | 13.2 | 98, 153 | 2.7 |
| 0.6, 5, and 90% for prompts | yes | 39,400 | 14.1 | 107, 177 | 4.1 |
| 1, 3, and 90% | yes | 40,700 | 13.8 | 109, 148 | 3.5 |
| 1, 5, and 90% | yes | 41,200 | 13.3 | 98, 148 | 2.7 |
| The same, with helpers on their own cores | yes | 40,100 | 14.7 | 101, 143 | 3.0 |

The bold row was chosen, since it alone costs no rate. Placing the threads was the first guess. It had gained up to 18% in separate runs that were measured too early, while the
first prompts still queued: that lasts 12 s, and 20 in `per-layer`.

## The rate

A lane is 90% busy, and computes for three quarters of that time. Attention and experts read about 2 MB a token, so the cluster draws most of the machine's memory bandwidth.
The last span is the slowest, since it has two full-attention layers and the others one. No cut into five spans of at most ten layers avoids that.

| Variant | Rate |
|---|---|
| The lane joins waiting batches up to 12 rows; 20 | 0.96; 0.92. A row costs nearly the same, and lanes then idle |
| It reads its links every 1 ms instead of 0.2 | 0.97 |
| Mirrors' rows wait three times as long | 0.98 |
| 36 or 66 batches instead of 48 | 1.00; 1.00 |
| Attention fetches 8 or 32 tiles ahead instead of 16; without the non-temporal hint | 0.98, 0.98; 0.96 |
| Each layer's pages sorted by address, on every other worker | A row takes 1% to 2% less |
| In `per-layer`: three decoding passes; pieces always first; pieces of 64 rows | 1.01; 1.01; 1.02, with first tokens 1.5 times as late |
