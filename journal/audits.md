# Finding a machine that miscomputes

Parity covers memory. A core that computes wrongly gave wrong answers with no alarm, and its rows were cached for good.
The aim was to find a worker that spoils one batch in 100 within ten minutes, for 1% of the rate, and never to blame a sound one.
[The manual](../docs/audits.md) has the design. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is repeated | One row in one layer, sent with the cache rows that it read | A step at a mirror needs no rows sent. But then a mirror's bad rows, or a bad earlier span, make two sound nodes disagree. Repeating locally misses a fault that is the same each time |
| How often | By measured cost | A fixed share of rows: a sample of a large model reads megabytes of weights for one row, and costs far more than its share of a batch |
| Two holders | Both repeat, and a node that contradicts itself is guilty. A steady disagreement is only reported | Stopping both loses the part. Stopping either may leave the bad one as the only holder |
| Who decides | The accused, counting only results that it remembers giving | The accuser may have garbled a result, and so make a sound node seem to contradict itself |
| A part's last holder | It stops too. The proof is certain, and a pause is better than wrong tokens | Keeping it |
| Which blocks go | All of the group's | Tracking who touched each block. With shards that is everybody, and with spans a wrong row spoils every later span |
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

The second line flattered the design: a repeat is a batch of one row, so the bad node mostly gave itself away as a witness. The bench now spares repeats by default.
After the third, a node's kinds of work came to share one budget, which doubled the samples in `spans`. The last line suggests a mean of about 75 s. No run was given the whole ten minutes.

Alternating runs varied by 5%, which hides the cost. In a profile of three workers, before the samples were doubled, the audits' functions took 0.4% of the processor time, without the links' share.

## On real processes

A model that had not written it ran eight sound clusters: Granite, `tiny`, `scale` and `latent`, with two threads, three instruction sets, guesses, penalties, schemas, deletions and a restart.
None of about 9,000 samples was disputed. [A worker that changed its group](bugs/moved-worker-is-convicted.md) was convicted, though.

With two bad workers, three of 22 streams ended with `diverged` although their delivered tokens were right. The likely cause is that the second spoiled the check.
Checking twice would not settle that, since the bad machine's rows stay in the stream's cache until it is convicted too.

## Seen to fail

Each of these changes broke a simulator rule within eleven seeds: leaving the era out of blocks' names, not comparing saved tokens, ignoring a mismatch, and leaving the experts' sum out of a repeat.
