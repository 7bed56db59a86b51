# One plan for the round, and two micro-batches

## The problem

On `wire` a layer of 0.13.1 took about 7 ms, and for 2.4 of them no worker had anything to do but its shared expert. Crews added half a round trip more.
No file owned the round: slices, crews, going alone and catching up were each decided somewhere else.

All runs have 4-bit experts, 15 workers of two cores, 400 streams and about 200 prompt rows a round. Variants took turns of about a second within one run of 12 layers,
and a figure is the median time of a layer. [The patch](two-micro-batches.variants.patch), which applies to 5329b073, has the ways to divide a round, as in `X="k=1,s=64 k=2,s=64,m=1"`. The EPYC was quiet. The Xeon's runs differ by 5 to 10% among themselves.

## How to divide a round

A layer is a chain: the slowest runner's attention, the wire, the slowest owner's experts, and the wire again. Only the two kinds of work can shrink.

| `wire` on the Xeon, slices of 64 rows without crews; us a layer | First run | Second | Passes in a round |
|---|---|---|---|
| One batch | 5,905 | 6,359 | 15 |
| Every runner divides its streams, as the design study did | 5,318 | | 30 |
| Half of the runners in each micro-batch | 5,274 | | 15 |
| The same, and a runner's slice goes in the other one | 5,130 | 5,334 | 18 |
| All prompts first, and all streams second | 4,902 | 5,538 | 19 |
| All streams first, and all prompts second | 5,318 | | 23 |
| Three micro-batches: thirds of the runners | 4,950 | | 19 |
| Three: two halves, and the prompts | 5,128 | | 19 |

**Dividing the runners is as quick as dividing each one's streams, with half the messages and one reading of the dense weights.** I had expected it to lose, since attention is not halved.
But 27 rows took 400 us and 59 took 640, so half of a runner's attention is a fixed cost. A third micro-batch gained nothing beyond the noise: all rows took the mean owner 1,660 us and half of them 1,080.

The chosen form lies between the fourth and fifth rows. Prompts go first, and as many runners join them as make the halves even. A crew's parts then always meet in one micro-batch.

## How the two are ordered

| Option | Outcome |
|---|---|
| A sequence of ticks and a rendezvous for each | Not built. Their phases would drift apart, and a stream that changed sides would wait for up to a round |
| **One sequence, with two ticks for each layer** | Chosen. Servers already take the lowest tick first, so no message changed. A team with one batch leaves the odd ticks unused |

Nobody has to agree on the number. A runner that counts differently is merely in the other half.

## When two pay, and when crews do

| EPYC; us a layer in three runs | `wire` | `scale` |
|---|---|---|
| One batch, crews (0.13.1's round) | 7,690; 7,750; 8,259 | **5,006; 5,027; 5,086** |
| One batch, slices of up to 72 rows | 7,758; 7,166; 8,527 | 5,301; 5,664; 5,216 |
| Two, crews | 7,410; 7,142; 7,338 | 5,464; 5,547; 5,166 |
| Two, slices of up to 72 rows | **6,270; 6,121; 6,551** | 5,784; 5,849; 5,671 |
| The same with only the prompts in the first | 6,438; 6,292; 6,868 | 5,628; 5,902; 5,751 |
| The same with more streams in the first | 6,008; 6,176; 6,466 | |
| The better count with slices of up to 52 rows | 5,949; 6,011; 5,844 | 5,490; 5,416; 5,468 |
| With up to 96 | 6,378; 6,494; 6,750 | 5,719; 5,973; 5,668 |

- **Two micro-batches by themselves gain 1.04 to 1.13 on `wire`, and leaving out crews gains nothing. Together they gain 1.23 to 1.27,** since a crew's hop is no longer hidden once its part has a pass of its own.
- The plan takes two if the round trip, less the shared expert, is longer than what a second reading adds to the experts. It chooses the bold figure in both columns.
- **Crews stay on `scale`.** The study advised them only for long or lone prompts, but where the wire is short they gain 3 to 13% and a round or two of the first token. So the plan weighs the hop against the attention that it spreads.
  My first rule also credited the decoding rows with hiding the hop. It chose crews on the EPYC's `wire`, and lost 7 to 13%.
- Slices of 52 rows gain about 4% over 72, and cost the first token a round in five.

## Late passes

A prompt could catch up from six layers behind, and every stream waited meanwhile, for a round trip or more in each layer. It now waits for the next round. That costs most first tokens of the benchmark
nearly a round, since its clients ask again just after a round has begun.

Streams still catch up. Without that, one that leaves a dead runner late in a round would pause for three rounds instead of just over two.
On paper they could instead run free until they meet the round, which would hold up nobody. But where the wire is all of a layer they would never meet it, and would read their experts alone for ever.

## What the plan measures

- **A row's time was the pass's time over its rows.** With four streams a runner that is mostly the reading of weights, so a unit test got crews on a long wire, and rounds 1.6 times as long. The read now counts as 16 rows.
- **It included the shared expert,** which routed experts now interrupt. Only attention is timed.
- **The round trip was that of real calls.** On a busy host their queues made `scale` look like `wire`, so the plan gave up crews and took two micro-batches. Those two choices now use the links' probes. The gain was not measured.

## Between two rounds

A runner with two passes drew each one's tokens by itself, and so read the head twice. In a trace of `wire`, runners then began a round up to 15 ms apart instead of 3 to 5. A draw now waits for a pass that is in its last layer.

## What is left of a layer

| `wire` on the Xeon, two micro-batches, before the new thread schedule and AMX | us |
|---|---|
| Attention on the mean runner | 420 |
| Until the last one, which has a slice, has sent its calls | 430 |
| The calls travel, and the first owner begins | 1,220 |
| Experts on the mean owner | 1,140 |
| Until the last owner has finished. About half is a late beginning | 590 |
| The replies travel, and reach the last runner | 1,530 |
| A layer | 5,330 |
