# Following the trace of the new round

## The problem

[The new round](the-new-round-measured.md) missed its floors. On 32 virtual Zen 5 cores it made 1.36 times 0.13.1's rate on `wire` and 1.09 on `scale`, with p99 gaps of 0.81 and 0.93 times.

| Mean us a layer, Zen 5, 15 workers | Attention | Its last runner | To the experts | Experts | Their last owner | To attention | A layer |
|---|---|---|---|---|---|---|---|
| `scale` | 436 | 388 | 432 | 975 | 426 | 378 | 3,036 |
| `wire`, first micro-batch | 363 | 186 | 1,532 | 854 | 430 | 1,370 | 4,734 |

The turn from one round to the next took 14 and 20 ms, where a layer and the head need 7 and 9.

Variants took turns within one running cluster, for 50 ms each where they act at once and for about a second otherwise. [The patch](following-the-trace.variants.patch) applies to 9890da74, and has the switches and
their driver. The Zen 3 has only AVX2, and was quiet. The Zen 5 was shared, and runs on 7 of its workers used `bench/real_size.py --workers 7`. Differences under 2% are noise.

## What was changed

**Attention no longer interrupts routed experts.** The two micro-batches settled half a layer apart. There each one's attention fell into the other's experts, so both chains were longer by an attention and
its sending. With jobs in their order, the first micro-batch is held back until the second follows it closely, and nothing collides.

| `wire`, median us a layer | Zen 3 | Zen 5, 7 workers | The same at 1.2 ms |
|---|---|---|---|
| Both interrupt | 5,570 | 3,557 | 2,668 |
| Only the second micro-batch does | 5,342 | | |
| **Neither** | 5,300 | 3,515 | 2,528 |

**A draw gives way to routed experts.** The first micro-batch's draws interrupted the second's last layer, so the two heads ran one after the other. On the Zen 3, rounds took 282 ms instead of 292.

**A runner does not wait for a few streams that move.** A stream's old runner becomes its mirror, and is told nothing. It waited for the step until a time-out, and the team with it: 15 to 30 ms in 7 of 18 traced rounds of `wire`.
It now waits for hubs only if most of its streams have gone there. The trace had slowed the hubs and so overstated this. Without one, the mean round was 96.3 ms against 97.0, and the longest 109 against 130.

**A late stream's pass begins after a quarter of a layer,** and not after 5 ms or more, which at the real size is most of the time that it has to catch up. That split a dead runner's streams into more passes,
and a runner allowed only five. Two kills then paused streams for 2.8 rounds. Further passes now wait two layers, and there may be eight. Four kills gave 1.4 to 2.1 rounds, and 0.13.1's two gave 1.5 and 2.2. A fifth run had a quarter of the rate throughout, probably from other work on the machine, and a pause of 4.3 rounds.
I inferred the cause from runners that had five passes in later runs, and did not catch it in the act.

**Prompts share a row for each stream,** instead of 0.7. With less, slower prompts met more others, and `scale`'s first token took five rounds against 0.13.1's three. In two runs on a busy Zen 3 it took 3.0 and 3.2, against 4.0.

**The smoothing's reserve [is counted in time](even-gaps.md#gaps-that-are-longer-than-the-hold).** This shortens the p99 gap by about 5% without making any round quicker.

Three small changes gained no more than the noise by themselves. Links are shared among threads from 16 KB, the runner with the most rows gets its reply first, and all workers wipe their buffers at the same moment.
A wipe kept a lane for up to 7 ms, and the team paid that 15 times in 10 s.

## What did not pay

| Median layer, over that without | Zen 3: `wire` | `scale` | Zen 5, 7 workers: `wire` | `scale` |
|---|---|---|---|---|
| Idle threads read the next layer's experts ahead | 1.01 | 1.00 | 1.00 | 1.02 |
| The shared expert begins once the calls have left | 1.00 | 1.03 | 0.99 | 1.01 |
| A runner with a slice owns fewer experts ([patch](following-the-trace.shared-load.patch); the Zen 3 ran an earlier form) | 0.98 | 0.97 | 1.01 | 1.02 |
| The steward ignores lateness | 0.99 | 1.00 | | |
| The steward ignores speeds too | 1.06 | 1.11 | | |
| Only prompts in the first micro-batch | 0.99; 1.04 | | | |
| One micro-batch on `wire`; two on `scale` | 1.14 | 1.29 | 1.13, by rounds | 1.02, by rounds |

- **Two micro-batches cannot share a reading, and need not.** A job that ran twice took 529 us and then 427, so only a fifth of it waits for memory. Nor can they be cut by expert, since each row has four.
- **Slices of 52 rows** were 5% quicker on `wire`, but in turns that also had 30% fewer prompt rows. They cost the first token a round.
- **Late streams can catch up while nobody waits** ([patch](following-the-trace.unawaited.patch)), since a few rows take less time for a layer than the team does. They did so within three layers.
  But only one round in four has such a stream, and rounds took 96.5 ms against 96.3.
- **Never moving a stream** gained nothing either.

## The result

These ran on all 32 Zen 5 cores, for 6 s each and with no answer checked, and include faster kernels and threads. They are too few to settle a floor.

| New; 0.13.1 | Tokens/s | p99 gap, ms | Median first token, ms |
|---|---|---|---|
| `wire`, before the changes to passes and prompts | 1,769; 1,186 | 247; 375 | 1,130; 1,044 |
| `scale`, the same program | 2,302; 2,043 | 184; 223 | 860; 598 |
| `scale`, with them | 2,560; 1,910 | 176; 238 | 618; 868 |
| | 2,430; 2,108 | 203; 221 | 557; 582 |

Four pairs on a Zen 3 whose host took much of its time gave rates of 0.82 to 1.55 times, which says nothing.

## What is left

| Mean us a layer, Zen 3, 15 workers | Attention | Its last runner | To the experts | Experts | Their last owner | To attention | A layer |
|---|---|---|---|---|---|---|---|
| `scale` | 619 | 536 | 463 | 1,425 | 500 | 446 | 3,989 |
| `wire`, first micro-batch | 514 | 274 | 1,435 | 891 | 318 | 1,402 | 4,835 |

- On `wire` half of a layer is the wire, 29% arithmetic, 12% waiting for the last, and 9% messages. Twice 0.13.1's rate would leave about 1 ms for all but the wire.
- On `scale` a quarter is waiting for the last. An owner's time deviates by about 200 us from what its rows and reads explain, so a better plan has little to gain.
- The head takes 6 to 13 ms, and the slowest worker's counts. Each reads all 32 MB.
- A virtual machine that gives free memory back took up to 20 ms for a fresh huge page. The thread that touches cache memory ahead then holds one of a worker's two cores, and the team waits.
