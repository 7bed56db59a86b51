# The output head goes with the spans, and a token is found in three exchanges

## The problem

At `scale` the hubs' head added 170 ms to a round of 0.9.0. At real size it is 400 x 200,000 x 2,560 = 205 G multiply-adds
a round, seven to ten times a token's budget for the coordinators. Moving the product is easy. But the logits are then 320 MB a round, in 15
places, and [sampling](../docs/reference/model.md#sampling) is pinned bit for bit:

- every weight is a rounded function of the distance from the best logit of all, so no mass is exact until that is known;
- the nucleus of a synthetic model has thousands of tokens, and that of `top_p` 1 has most of the vocabulary;
- the token is found by adding up the kept weights in id order.

## How to draw

Only the last was built. The others' figures are arithmetic, for 200,000 ids and 15 holders.

| | Exchanges | Bytes back for a row | Why not |
|---|---|---|---|
| All logits to the hub | 1 | 800 KB | 8 GB/s |
| All logits to a worker that draws for that row | 2 | 800 KB | 21 MB each way at every worker, or 10 ms of a 40 ms round |
| Each holder's top k | 1 | 15 x k x 8 | Not exact once the nucleus is longer than k |
| The same with bounds on the rest, and a fallback | 1 to 4 | small | A round waits for its last row, and one of 400 always falls back |
| Best; an exact histogram; the cutoff's bucket; the token | 4 | 20 KB | One more exchange |
| **Best with a rough histogram; a window round the guessed cutoff; the token** | 3 | 4 KB | |

The guess uses floating point and affects only speed. If it misses, the fifth design takes over. Ties go to the lower id
and slices are in id order, so a window needs logits but no ids.

Here are 400 rows each of 200,000 logits in 15 slices. The bell curves' deviations are in logits, and the presets have 3. The power law has its
likely tokens at low ids and one that stands out, in imitation of a trained model. No trained model's logits were counted.

| Temperature, `top_p`, `top_k` | Bell, 0.05 | Bell, 1 | Bell, 3 | Power law | Rows with over three exchanges |
|---|---|---|---|---|---|
| 1, 1 | 1.7 KB | 1.7 | 1.7 | 1.7 | none |
| 0.6, 0.95, 20 | 3.3 | 3.3 | 2.9 | 2.9 | none |
| 0.8, 0.95 | 6.5 | 10.9 | 4.4 | 4.2 | none |
| 1, 0.5 | 15.8 | 9.1 | 3.7 | 3.6 | none |
| 2, 0.9 | 8.6 | 9.8 | 10.2 | 12.4 | 2 of the power law's |
| 1, 0.99 | 4.4 | 6.9 | 16.2 | 15.9 | 43 of the power law's |
| 1, 0.95, 5,000 | 17.7 | 25.0 | 25.1 | 14.8 | most take four or five |

The first guess took each bucket's density as even, and allowed 6% of its width for the slope. Estimating the slope from
its neighbours cut the second column's 17.3 KB to 10.9. The first two rows were counted before that.

## Who holds it

| A share is | For | Against |
|---|---|---|
| A third kind of part | The least memory | Placement, coverage, drain, spares and status all learn of it |
| Tied to a shard | Little memory | `spans` has none, and a lost holder's ids fall on one or two others |
| **Tied to a span** | No new placement. A hub already knows which runners are silent, lagging or leaving. In one stage any worker can take any ids | In one stage each worker holds the whole matrix: 0.5 GB at real size. `per-layer` keeps its head at the hubs, which there run all of attention too |

The hub asks, rather than the last runner, so cuts between workers cannot hold up a draw, and runners know nothing of
sampling or grammars. The price is that a hub sends its rows to every holder: 5 MB a round at real size, as normalized bytes.

A worker does not wait for the other hubs' calls. One hub's 133 rows take about six times as long as reading the weights, by the real job's
rates, so a wait would cost more than it saves. Calls for the same ids that are waiting anyway share a product.

## What it gains by itself

`scale` on 32 threads of an AMD Zen 3 with AVX2, one pair of runs of the commits before and after:

| | Tokens/s | Median and p99 gap, ms | First token, median and p99 | A draw, ms |
|---|---|---|---|---|
| At the hubs | 698 | 602; 1,016 | 799; 1,188 | 64 |
| Split | 824 | 514; 827 | 860; 2,052 | 21 |

The product alone needs 12 ms there. The worse p99 of first tokens was not traced.

These ran on an AMD Zen 5 that others were using, in turn, with the split switched off and on. Seven workers had two cores each, and the coordinators
and the client shared two. Round trips had 0.3 ms added. The models are cut to a few layers, so the head counts for far more than it really does.

| Model, users | Tokens/s at the hubs | Split | A draw, ms, at the hubs | Split |
|---|---|---|---|---|
| `scale` with 4 layers, 186 | 5,220; 5,305; 4,536 | 12,670; 11,253; 8,889 | 13 to 15 | 4.9 to 6.4 |
| The same in two spans | 5,472 | 6,304 | 16 | 15 |
| `scale` with 4 layers, 1 | 279 | 283 | 0.8 | 1.3 |
| 200,000 ids x 2,560 with 1 layer, 186 | 889; 840 | 2,667; 3,016 | 132 | 34 to 36 |
| The same, 1 | 71 | 113 | 11.3 | 6.4 |

Those 14 threads peak at 5.6 T multiply-adds/s, so the large head needs 17 ms, and its draw reaches half of the roofline. A later run under `perf`
took 40 ms. There products took two thirds of a worker's samples, the passes of sampling 6%, and copying 3%.

## What it costs

- **A middling head gains nothing where coordinators have idle threads.** With 51 million weights, 24 layers and `moehub up`'s defaults on 16 cores,
  1, 32 and 128 users made 96 and 73, 639 and 561, and 1,419 tokens/s at the hubs. Split, they made 91 and 80, 612 and 546, and 1,438. The limit of 2^24
  weights is for `scale`, whose coordinators have no such threads. Every node must work out the same limit from the model and the cut.
- **A hub's own head uses the same search,** with one slice and a window that holds everything, so the old sampling kernel is gone. A token of `fernhollow` takes 3.3 us for
  head and sampling instead of 2.0, and with AVX2 7.8 to 9.7 instead of 7.5. In `spans`, three pairs of short runs gave 0.92, 1.09 and 1.07 times the rate. In `per-layer`,
  eight pairs gave 0.90 to 1.07, and 0.96 on average. Sampling went from 0.3% to 0.4% of a coordinator's profile, which does not explain that.

## Tried and dropped

- Each hub first measured its holders' round trips, and dealt ids so that all would finish together. The route table's verdict on lag replaced that.
- To share a read among hubs whose slices differ, a worker first took each 128 KB of the matrix through all their calls. But the pool stages a product's rows
  anew for each product, which at real size would be for every 64 ids. Speeds are now rounded to steps of 1.3, so that hubs mostly deal alike.
- In the simulator, ten seeds in a thousand never served. They had the least memory that the planner accepts, and the scenario then split a head that the planner
  had not counted. The scenario now adds those bytes.

## What is left

- The last runners could send their rows straight to the holders, which would save half a round trip and the hubs' 5 MB.
- In `spans`, a large batch's three jobs each wait for the layer that is running.

## The rules in 0.14.0

The head turns a position's last hidden state into a logit for each token id, from which the token is **drawn**. Tokens and
logprobs are the same wherever that happens, and there is no setting.

| Layout | Head | Who draws |
|---|---|---|
| `spans` or `mixed` with one span | Any | [The stream's runner](runners-draw.md#runners-that-draw) |
| With several spans | Up to 2^24 weights (ids times hidden size), as in `fernhollow`, `medium` and `full` | The hub |
| | Larger, and so **split** over the workers | The hub, [by asking them](#a-split-head) |
| `per-layer` | Any | The hub |

### A split head

Each span comes with an equal **share** of the ids. A share is loaded, moved, drained and lost with its span, and counts
in the span's memory and busy time.

A worker that holds a span needs `head.safetensors`. While it loads the span, it takes up to twice the whole matrix's size
for a moment. It also keeps the logits of the rows that are being drawn: up to 16 MB for a batch, twice that if
they are both steered and scored, and usually one batch for each hub.

A hub deals each share among its holders by their measured speed. It leaves out those that are silent, lagging or
draining, if there are others. It then asks about a batch of up to 256 rows:

| Exchange | The hub sends | Each holder answers, for its ids |
|---|---|---|
| 1 | The normalized rows, with any biases, penalties and mask | Its best logit, a rough histogram of the others, and any alternatives |
| 2 | The best logit of all, and a narrow window where `top_p` or `top_k` should end | Its exact masses, and its logits in the window |
| 3 | The cutoff and the drawn point, to the holder that the point falls to | The token |

A greedy draw takes one exchange, or two with logprobs, as a prompt's scores do. The second exchange is repeated if its
window misses the cutoff or holds too many logits. That is usual with a `top_k` of thousands together with `top_p`, and rare otherwise.

With 200,000 ids and 15 holders, a row's answers come to about 4 KB at temperature 0.8 and `top_p` 0.95, and up to 25 KB
for a flat distribution. Calls that wait at a worker together share one read of the weights, and go before the next
layer of any pass.

| Event | What happens |
|---|---|
| A holder dies, or takes unusually long and twice as long as the others | Another holder gets the rows and the present question. The first answer is taken, and the late holder gets no ids until it answers |
| A holder has dropped the logits, which it does after 2 s | It gets the rows again |
| A span has no holder | Its streams pause as for any lost span, and later compute their last rows again |
