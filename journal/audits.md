# Finding a machine that miscomputes

Parity covers memory. A core that computes wrongly gave wrong answers with no alarm, and its rows were cached for good.
The aim was to find a worker that spoils one batch in 100 within ten minutes, for 1% of the rate, and never to blame a sound one.
[The manual](../docs/operating/audits.md) has the design. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is repeated | One row in one layer, sent with the cache rows that it read | A step at a mirror needs no rows sent. But then a mirror's bad rows, or a bad earlier span, make two sound nodes disagree. Repeating locally misses a fault that is the same each time |
| How often | By measured cost | A fixed share of rows: a sample of a large model reads megabytes of weights for one row, and costs far more than its share of a batch |
| Two holders | Both repeat, and a node that contradicts itself is guilty. A steady disagreement is only reported | Stopping both loses the part. Stopping either may leave the bad one as the only holder |
| Who decides | The accused, counting only results that it remembers giving | The accuser may have garbled a result, and so make a sound node seem to contradict itself |
| A part's last holder | It stops too. The proof is certain, and a pause is better than wrong tokens | Keeping it |
| Which blocks go | All, [in every group](#which-groups) | Tracking who touched each block. With shards that is everybody, and with spans a wrong row spoils every later span |
| How they go | Hubs mix the convictions into every name | An order to purge races with mirrors that pass old rows on, and misses a runner that is down. Salting the chain's root would hide the group's blocks from other groups for ever, so the names are XORed instead |
| Where that is kept | A set that only grows, in a file on each coordinator | No state at all was the wish, but something must outlast a restart of everything, as the blocks do. A counter would lose one of two convictions that come together |
| Checking a running stream | Decode it again from its prompt | A replay with all rows returned is quicker, but needs its own handling of grammars, penalties and split heads. The event is rare |
| The fault in tests | A program of its own, `moehub_bad_core` | A variable in `moehub` could be set by accident |

## Measurements

All are of the Fernhollow load on 16 shared Zen 5 cores, with `bench/bad_core.py`.

| Fault, in one of 100 batches of a layer | Found after |
|---|---|
| Every row is wrong | 0.8, 5.2 and 6.6 s |
| One row is wrong, repeats included, with half as many samples | 1.9 and 2.4 s |
| One row is wrong, but never in a repeat, with half as many samples | Not in 50 s, in the only run |
| The same with today's samples, on 10 overloaded cores | 7.8 s, 37.6 s, and not in 105 s |
| The same on 8 cores of a host with a load of over 100, for up to 285 s | 2.8 s, 56 s, 82 s, and not in 285 s |
| Likewise, for up to ten minutes | 49, 105, 120 and 236 s |

The second line flattered the design: a repeat is a batch of one row, so the bad node mostly gave itself away as a witness. The bench now spares repeats by default.
After the third, a node's kinds of work came to share one budget, which doubled the samples in `spans`. The last two lines give a mean of about 135 s.
All four runs that had ten minutes met the aim. But finding is a matter of chance: with that mean we predict that about one such worker in 100 takes longer.

Alternating runs varied by 5%, which hides the cost. In a profile of three workers, before the samples were doubled, the audits' functions took 0.4% of the processor time, without the links' share.

## On real processes

A model that had not written it ran eight sound clusters: Granite, `tiny`, `scale` and `latent`, with two threads, three instruction sets, guesses, penalties, schemas, deletions and a restart.
None of about 9,000 samples was disputed. [A worker that changed its group](bugs/moved-worker-is-convicted.md) was convicted, though.

## A second bad machine

With two bad workers, [right streams were ended](bugs/second-bad-machine-ends-a-right-stream.md). We first guessed that checking twice could not help, since the bad rows stay in the cache. Giving each further computation an era of its own removes that.

| Option | Verdict |
|---|---|
| End it if two computations give the same other token | Rejected. Any small error tends to give the runner-up at the same near tie. So the hidden states must agree too |
| Go on as soon as any computation bears it out | Rejected. Each spoiled one is another chance to match a wrong token by luck. After a difference, going on also needs two equal outcomes, the last from the prompt |
| Compute it on other machines | Not possible in step, where every worker takes part in every row |
| Wait until audits have been quiet | A rare fault takes over a minute to show, and without work nothing is sampled |
| Two equal outcomes, and 8 s of computing before an ending | Chosen. A rare fault lets most computations through. A frequent or steady one is convicted meanwhile, and the check begins afresh |

A wrong stream's error thus comes 8 s later than before. Its further computations take the tokens before the difference as a prompt, so each costs one replay and one step.
A stream on which no two computations agree waits, with keep-alives, until the machine is found or its deadline comes. The 8 s are a judgement: about the longest wait between samples that we predict for a large model.

## Which groups

| Option | Verdict |
|---|---|
| The worker remembers the groups that it served | Rejected. A moved worker may have lost its disk. Guests also carry its tokens into groups that it never served, and nothing records a stream's hosts |
| A group that starts waits to hear from the others | Rejected. One absent group would then stop all |
| Every conviction begins an era in every group | Chosen |

The price is that one bad core pauses every stream of the cluster for about as long as it had run, and empties every cache. That was not measured on a large cluster.
A coordinator that is added or wiped later hears of old convictions as news. The streams of that moment are then checked once, if they have changed or later change their driver.

## No cap on convictions

A bug that makes a batch and its repeat differ would convict sound workers one after another. There is still no cap, and `ConvictionBookTest.EveryWorkerThatIsProvedWrongStops` holds that.

- A conviction proves that one input gave two results. Nobody can tell from there whether the batch or the repeat is wrong, and wrong tokens are worse than an outage.
- A cap would keep a proved machine serving just when a shared cause, such as heat or microcode, hits many.
- Since 0.15.0 a part's last holder repeats its own samples, so such a bug would stop that one too.

The way back is the last release, which has no audits, and deleting each `miscomputed`.

A node that dies before its confession is on its own disk takes the proof with it. It then counts as not found yet.

## Seen to fail

Each of these changes broke a simulator rule within eleven seeds: leaving the era out of blocks' names, not comparing saved tokens, ignoring a mismatch, and leaving the experts' sum out of a repeat.

With the second bad core and the narrower excuses, three sets of 3,000 fresh `--bad-core` seeds had one failure, one and none. Both were faults of the product:
[a check that never ended](bugs/check-begins-again-at-each-failover.md), and [a slot that stayed taken](bugs/stream-with-two-versions-keeps-its-slot.md).

## Finding the machine, in 0.14.0

A **sample** is one row's work, with everything that it read but the weights. So it has one right result, even if a bad machine made its inputs.

| Kind | Covers | Is taken in |
|---|---|---|
| Layer | Attention with its cache rows, the router, dense and shared experts, and routed experts that the runner holds | Every layout |
| Experts | A shard's answer to a call | `mixed` and `per-layer` |
| Draw | The head and the choice of a token | [Runners that draw](runners-draw.md#runners-that-draw) |
| Logits | A share of the head | [A split head](split-head.md#a-split-head) |

1. A node sends a sample to a random holder on another machine, which repeats it on one thread and returns a hash of the result. A holder of another model or layout declines.
2. If the hashes differ, both repeat it again, and so does a holder on a third machine.
3. A node is guilty if it gave two results, or if two other machines agree on another. It checks that evidence against its own record of its answers, since its accuser may be the bad one.

A node times what each sample costs both holders, and waits long enough to keep that to 0.4% of one thread. Workers count them in `moehub_audited_samples_total`.
A group in step waits longer if it has more workers than each has threads.
Under the Fernhollow load, a worker that spoils one of 100 batches of a layer is found in under 10 s (`bench/bad_core.py build/moehub --all-rows`, three runs on 16 cores). One that spoils a single row of such a batch takes longer, by the number of rows.

Audits do not cover a hub's own embedding and draws, a runner's sum of the experts' replies, or a part with one holder. They skip a row that attends to over 1 MiB of one layer's cache,
and a latent layer that reuses an earlier layer's selection. A fault in only those goes unnoticed.

## Every kind of work

[A crew's rows were never sampled](bugs/audits-never-sample-a-crews-rows.md), because samples were added path by path. In 0.15.0 `kinds.h` lists the kinds, and a test spoils each alone. The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Turns | Each kind has its own | One turn for all rows of a layer goes to whichever pass comes first. A kind that is in one pass of 1,000 would wait 1,000 turns |
| Their time | The four old kinds keep their 0.4% of a thread, and the eight new ones share as much again | One budget would have made a rare fault in a layer up to three times slower to find |
| A long row | Pieces of 512 KiB, each asked for by the witness, up to 64 MiB. The wait after it grows with its cost, to ten minutes | A mirror has the rows already, but not every stream has one. Sending by a timer would fill a slow link |
| A split head | Three samples: the logits, a holder's answer to one question, and a hub's search with the answers that it heard | Repeating a whole draw would not say whether the hub or a holder erred |
| A search's window | The witness declines if it would have chosen another | Hashing it. It is chosen with floating-point numbers, so two sound machines may differ |
| A part's only holder | It repeats its own samples | Having others read its weights for each sample would copy the whole part to them |
| A prompt's last layer, of which only keys and values are made | No kind of its own, since every other layer's samples cover the same projection | |

We counted the cost, since the machine was too busy to time it. These are single runs of 20 s under `moehub bench`, on four cores of a Zen 5 host with a load of over 60.

| Cluster | Workers' samples a second, before and after | Rows a second through parts | Audits' own functions, of all processor time |
|---|---|---|---|
| Fernhollow, 15 workers | 249 and 237 | 105,000 and 112,000 | 0.27% and 0.41% |
| `scale` with 8 layers, 6 workers in step | 13 and 49 | 154,000 and 137,000 | 0.17% and 0.25% |

A repeat is one row of one layer or part, so the 36 added samples are 0.03% of that cluster's rows. The last column leaves out the kernels that repeats share with real work, and the links. The pace bounds those by their measured time.
The rows a second mostly show the host's load. They neither confirm nor refute a cost of under 2%.

## A third opinion

[Two holders that always disagreed](bugs/two-holders-that-always-disagree-both-serve.md) both went on serving.

| Option | Verdict |
|---|---|
| Place the part on a third worker | Rejected. Often none has the memory, and it takes minutes |
| Send the weights with the sample | Rejected. They would come from a suspect |
| Stop both | Rejected. A sound machine would need an operator, even when a third could have decided a second later |
| Any node on a third machine reads what the sample needs | Chosen. It routes the row first and then reads only the chosen experts |

While nobody has decided, both are left out of the roster. The accuser reports that, so it ends with either process. It also ends when a new third machine comes after the sample is gone:
a sample is of a user's text, so it is kept for only two minutes, and only new work can give that machine something to judge.
If the sound one of the two goes down, the other serves again as an only holder. The status still names both.

## A check in one replay

The first design decoded each stream again, so [it paused for as long as it had run](bugs/check-takes-as-long-as-the-stream.md). We had guessed that a replay needed its own handling of penalties and split heads.
It needed none: a scored prompt already has all its rows come back, and draws an entry for each. A stream now counts as scoring while it has any token whose entry is still to be made.
Only a grammar keeps the old way, since each token's mask must be found before its draw. Pieces before the first doubted row return one row, so crews and kept blocks still serve the prompt.

## The simulator's excuses, in 0.15.0

| `--bad-core` excused | Now |
|---|---|
| A stream that went on after a wrong token, if the news of a conviction may have come late | Nothing |
| The same, if any core had spoiled anything in that era | Only if that very token was also drawn in that era. It is then one of the first wrong tokens of a machine that is not found yet |
| Not finding a core that was disputed with two holders, or that errs in one batch of 60 | Nothing |
| Not finding a part's only holder | Only if its fault is the same each time |
