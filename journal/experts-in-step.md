# Large experts: one read for all streams

*[A round without waiting](waiting-in-a-round.md) has replaced the choice of owners and the fixed waits.*

## The problem

Each batch in flight reads nearly all of a layer's experts. `spans` had 15 batches and `per-layer` three. A design study's
stand-in, with one batch and one owner for each expert, made 1.9 times the better of the two on six layers of `full`.

## How runners meet

| Option | Outcome |
|---|---|
| A barrier for the cluster | Not built: it needs a leader and a list of members, and a stall stops everyone until the list changes |
| A queue for each layer at the holders, oldest first | Not built: on paper nothing merges two batches that are out of phase, so each reads the experts again for ever |
| Each holder sweeps the layers, and calls wait for the sweep | Not built: two holders at different layers can wait for each other |
| **Ticks and promises** (2f12375) | Chosen |

A call carries a tick, which counts layers round after round. With its calls a runner promises its next tick, and a server holds
a tick until all who promised it have called. The lowest tick can always go on. A runner that promises nothing is not waited for,
so the same code gives plain queues (small experts), one stage, or several. Only the chosen form was measured.

A pass up to two layers late catches up; a later one waits for the next round. Catching up delays every stream by about half a
layer, and waiting delays a fifteenth of them by a round.

## Owners

- The least busy copy is the wrong choice: two copies that each get half the rows both read nearly every expert. Owners are a pure
  function of the roster and of speeds that the servers publish, so runners agree without talking. Disagreement costs only reads.
- The usual placement pairs workers off, so a death would double one worker's reads. On a ring the load passes all the way round:
  ten experts at most instead of nine.
- A published speed changes only when it is an eighth wrong, and a time near the median counts as the median. Otherwise owners would
  change in every layer.

## Freezes

A server may rightly hold a call for a round, so silence says nothing. Either side asks after 16 ms and gives up 16 ms later. That needs
a lane that does not compute. With the earlier runner on real machines, one worker hedged 1,198 calls in four minutes with nobody frozen.

| Longest pause over the usual gap, six layers, AVX2 | Runs |
|---|---|
| One extra pass may join a round (8c3700b), quiet machine | 2.8, 4.0, 4.0 |
| Hubs send moved streams at once, and waits follow a layer's time; busy machine | 3.7, 2.9, 1.8 |
| Late streams gather for 16 ms, and three extra passes may join (1f20127); busy machine | 2.8, 2.6, 2.0, 1.6 |
| The same (ecf6ae8), quiet machine | 2.7, 2.7, 2.5 |

I blamed the hubs' detection. A log of passes showed otherwise: the frozen worker's streams are located one by one, the first took the
only extra pass, and the other 26 lost a second round. The busy machine's ratios are to a healthy gap of 440 ms.

## Few rows

With two rows a runner nothing is shared, and 48 exchanges of 2 ms are all cost. In five stages of three each worker holds all of its
stage's experts, so a small pass uses its own. One cut should then behave as `spans` when quiet and share reads when busy.
[Real machines](#on-16-machines) showed that it is a little worse than `spans` at both.

## Kernels

With over six rows, only the first pass over a panel waited for memory, and the rest fetched nothing. Each now fetches a share of the
next panel. On one AVX2 thread, 256 rows of one layer went from 2,418 to 2,531 us a row to 2,183 to 2,238, and 128 prompt rows from
about 2,700 to 2,400. Eight threads were within the noise. The other changes to the kernels between those two commits are included.

## What the planner is told

On 16 virtual machines preflight measured 5.9 to 14 GB/s and 105 to 240 G multiply-adds/s a thread, round trips of 1.7 to 3.7 ms with
a spread of about 1 ms, and 1.5 to 1.8 Gbit/s. Twelve of 15 workers advised five stages in place of one. Weighting the quiet hour by a
third chose five stages even for fast machines at 0.3 ms, at a large cost under the planned load, so it was a fifth.

## A wrong measurement

The first runs gave 33 to 122 tokens/s. `moehub bench` lengthens its users' first prompts to put them out of step, whatever
`--prompt-tokens` says, so those runs measured prompts. Short prompts need `--workload`.

## On 16 machines

Tokens/s in all, one run each. Set A ran 920fcc8, and one of its machines read at a third of the usual rate. Set B ran 078f270 and later, with the three changes below.

| | A: first token | 32 streams | 400 | B: first token | 32 | 400 |
|---|---|---|---|---|---|---|
| 0.6.0, 5 spans | 11.0 s | 157 | 399 | 10.8 s | 170 | 407, 387 |
| 5 spans | 4.8 s | 167 | 378 | 4.3 s cold, 3.4 warm | 193 | 392, 361 |
| The same, in three groups rather than five | | | | | | 396 |
| The same, a small group waits 60% of a pass | | | | | | 398 |
| 7 spans (two copies), with that wait | | | | 3.4 s cold | | 358 |
| 10 spans | | | | 3.5 s cold | 154 | 300 |
| One stage | 6.9 s | 87 | 564 | | 48 | 365 |
| Three stages | 5.1 s | 63 | 316 | | | |
| Five stages | 4.5 s | 130 | 218, 219 | 4.3 s cold | 157 | 335 |

The changes were made together, and the sets differ, so none has a figure of its own.

- **Pieces of 256 positions.** A pass of ten layers took about 440 ms with them. Four pieces through five spans are eight such turns, against twelve shorter ones.
  Larger pieces would on paper gain nothing, since the pipeline then fills more slowly. The rings grow to match, which adds a sixth to the caches. In one stage
  the limit is the runner's link, which carries 1.3 GB for the prompt whatever the pieces.
- **A team shares all or nothing.** In five stages the slow worker was busy twice as long as its team-mates. The guess was that hubs gave it few rows, so that it
  read alone while the others waited for it as an owner. A promise now says whether its runner needs the team.
- **A backlog goes in one pass,** where the slowest stage had taken one group at a time with three more waiting.

I expected broken-up groups to explain the rest, since a log showed many passes of under ten rows. Neither way of merging them helped clearly: 4 rows took 35 ms and 25
took 135, so small passes waste little. The same log had the slowest machines taking 250 ms for as many rows as the fastest did in 95. Hubs move one track in 6 to 12 steps,
which is as many seconds here. That is the likeliest reason for the 5% lost to 0.6.0; see [uneven machines](uneven-machines.md).

Preflight's majority had advised five stages on set B, and was split on set A. The model now adds 30% for the wait between stages, and weighs the quiet hour by a quarter.
Given the recorded measurements of 25 workers it advises `spans`. One stage is a gamble on such networks: 1.5 times `spans` at 400 streams on one set, and a half to a quarter of it at 32.

In the first run one worker started a few seconds late and was given no experts, since workers of other teams already held three copies. Those no longer count.

On 32 cores with AVX2 the cut made 895 to 994 tokens/s against 0.6.0's 501 to 562, in three pairs. That was 55 to 75% of the multiply-adds that `kernel_bench --threads 30` measured there.

## The rules in 0.14.0

### How it runs

Reading weights sets the pace. Prompts ride with decoding, in pieces of 256 positions.

In `spans`, each worker measures its time for an expert, starting with a trial pass when it loads. Hubs share streams among a span's holders by
that time, and give a lone prompt to the quickest. A silent worker is given up after 126 ms or more.

In `mixed`, workers keep in step. A **stage** is a span with its experts. Each worker of its **team** runs the span for a share of the streams,
and owns a share of each layer's experts.

| What | How |
|---|---|
| The plan | Before each round every runner plans its own part, from its waiting rows and from measured costs. Runners need not agree, and there is no setting |
| One read for all rows | An owner holds a layer until every runner has called, and answers all the calls from one job. It goes on without a runner that is 128 usual layers late, or 0.3 s if that is longer |
| Wide teams | Up to 20 runners tell every owner of their next calls. More tell one worker, the **spokesman**, who tells the owners once for all. That adds half a round trip. They also time their calls instead of probing each other |
| Micro-batches | If the round trip is longer than a second reading of the experts, the team works in two halves, so that one computes while the other travels. The first has the prompts and a few runners' streams, and the second has the other runners'. Both keep to the same layer, so a change costs no stream a gap |
| Prompts | Beside running streams, a prompt goes in **slices** of up to 72 positions a round, or 144 with a crew: fewer at long contexts or beside other prompts, and up to a piece if many are waiting. A long prompt gets as many as lengthen a round by half, going by measured costs and its position. Over links so slow that a round is mostly wire, a runner takes pieces of several prompts or replays at once. A new prompt avoids runners that have one |
| Crews | In one stage, up to 16 runners share a slice by position, and send each other their keys and values in every layer. That adds half a round trip, so on a slow wire only long or lone prompts get a crew. Runners that are not mirrors need spare cache room. If one falls silent, the slice is computed again. Scored prompts are not shared |
| Even runners | In one stage, hubs hand streams from a runner with long contexts or slow cores to their mirrors |
| Owners | In each layer one runner, the **steward**, plans a later layer and tells the others. It evens out each expert's recent rows over the holders' measured speeds, and spares a worker that is busy with a prompt |
| A hot expert | Up to three holders share its rows, if they are over 60% of a worker's share |
| Copies | Where three do not fit, each worker gets two shards of a layer, so that four others can stand in for it |
| Overlap | The shared expert is computed while rows travel. It and the output head give way to routed experts |
| Late steps | A runner begins without the few streams that are moving. The round waits while they catch up from up to 11 of 48 layers behind. Later ones, and prompts, go with the next round |
| A silent worker | It is given up after four usual layers, and 32 ms at least. Its calls go to other holders, and its streams to their mirrors |
| Few streams | Workers that hold all of their stage's experts use their own |

One runner computes all of a decoding stream's attention, so a single context that is longer than a runner's share holds up the team.

`moehub reference` [checks an answer](../docs/reference/model-folder.md#the-reference) with one reading of the weights for each 1,024 positions.
