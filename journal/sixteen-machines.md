# The new round on 16 machines

## The question

Does 0.14.0 beat 0.13.1 (4f246f8c) with the whole 120B model, 4-bit experts and 400 streams: when all is well, while one machine is lost, and while one machine's link loses 1%?

One machine cannot say. It holds only shrunken shapes, whose workers share one memory and have no real links, and [the last run at full size](where-the-time-goes.md) found a fault that no run on one machine had shown.
Sixteen machines of 8 cores and 32 GiB are the job's own number and size.

## The runs

    bench/full_on_machines.py --moehub PROGRAM prepare FOLDER --hosts hosts.txt    # once for each release
    bench/many_machines.py --moehub PROGRAM serve FOLDER --host HOST               # on every machine
    bench/full_on_machines.py load FOLDER --seed SEED --out RUN                    # on the first
    bench/full_on_machines.py check FOLDER RUN...

Both releases ran `mixed` in one stage with 15 workers of 8 threads, which is what `init` chose for each. Both got the newer client and, in a pair, the same requests. Each run measured 60 s after 25 s of warm-up.

**The first prompts were not real ones.** At the rates below, 400 prompts of 1,000 tokens would have taken about ten minutes a run. So each user began with four tokens, and those answers ended one after another, one every five rounds.
Every later prompt was fresh, with a log-normal length around 1,000. That gave the job's half a prompt row for each token, but most contexts were under 100 positions instead of 2,000, which hides 1.5% of the arithmetic.
Only 7 to 10 first tokens fall in a run, so their median says little.

The machines were virtual AMD EPYCs (Zen 3, **AVX2 only**) of 8 cores. Their links were tunnels with packets of up to 60 kB. The new program was 97bb3f8a.

| `moehub preflight`, 15 workers | Median | Range |
|---|---|---|
| A thread reads, GB/s | 8.8 | 6.4 to 10.3 |
| A thread's multiply-adds, G/s | 60 | 55 to 78, and one of 22 |
| Round trip, ms | 2.8 | 2.5 to 3.8, and one of 8.6 |
| One in ten takes longer by, ms | 2.5 | 1.9 to 3.8, and one of 8.3 |
| Link, Mbit/s | 519 | 425 to 1,000 |

## The answer

**It makes more tokens, but its p99 gap on these machines is no better, and was mostly worse.** Each cell gives 0.13.1, then 0.14.0.

| | Tokens/s | Median gap, ms | p90 gap | p99 gap | Longest pause | Median first token, s | Round trip, ms | Most stolen from one machine |
|---|---|---|---|---|---|---|---|---|
| Healthy | 278; 284 | 1,450; 1,343 | 1,663; 1,630 | 2,114; 2,114 | 3,842; 3,280 | 25; 24 | 4.3; 2.8 | 9%; 31% |
| | 272; 317 | 1,417; 1,237 | 1,679; 1,368 | **1,974; 2,310** | **3,476; 5,342** | 15; 20 | 3.0; 3.6 | 17%; 9% |
| | 245; 290 | 1,565; 1,286 | 2,245; 1,565 | **2,425; 2,523** | **4,035; 4,874** | 14; 17 | 3.4; 3.4 | 21%; 23% |
| One worker's link loses 1% of what it sends | 251; 330 | 1,532; 1,196 | 1,868; 1,311 | 2,146; 1,393 | 3,735; 2,445 | 24; 14 | 2.9; 3.2 | 12%; 4% |
| One worker's machine is cut off, 10 s in | 271; 317 | 1,434; 1,180 | 1,778; 1,491 | 1,892; 1,876 | 3,245; 2,537 | 21; 18 | 3.6; 4.3 | 13%; 10% |

The healthy runs took turns, the new program first, and each began with fresh nodes. The two faults followed a healthy run on the same nodes. They ran once each, the old program five minutes before the new.

- **The rate was 1.02, 1.17 and 1.18 times 0.13.1's,** and a token moved 2.2 MB between nodes instead of 3.3.
- **The p99 gap is the worst of about 45 rounds,** since all streams share each round. It measures the hosts' worst second more than the release. In the third new run the two long rounds came just as `status` named the workers whose hosts stalled.
- **The longest pauses are streams that missed one to three rounds,** 3 to 39 at a time. Two of the three healthy pairs had a longer one with the new program. We did not trace why a stream misses more than one.
- **Neither fault shows above that noise.** At the cut, 39 streams of 0.13.1 and 32 of 0.14.0 missed one round, which made pauses of 2.9 and 2.5 s. Nothing was replayed.
- **The lossy worker was not seen to be marked slow, and had no need to be.** It resent 22 packets a second. The other workers' links already added about 20 ms to a layer by the same measure, and the run was the quickest of all. So this does not test [the rule for bad links](bad-peers-in-step.md).
- **All 15 workers were runners** in both releases. With 4-bit experts memory is not tight, so this does not test [that fix](bugs/workers-stay-out-of-their-team.md) either.

No request was refused or failed. The releases agreed on all 107,397 tokens that both made, 42,694 of them in the runs with faults. Six answers of 0.14.0 were compared with the reference, and were equal: a short prompt's and a real one's from a healthy run and from each fault.

## Again, on busier hosts

The engine's code changed after those runs, so three healthy pairs were repeated with 6c8edd2d, the old program first. These machines were Zen 4 with AVX-512.
Preflight's medians were 8.1 GB/s and 152 G multiply-adds/s a thread, round trips of 2.8 ms with one in ten 3.7 ms longer, and 1,130 Mbit/s.

| Tokens/s | Median gap, ms | p90 gap | p99 gap | Longest pause | Median first token, s | Stolen from all machines | From the worst |
|---|---|---|---|---|---|---|---|
| 212; 296 | 1,761; 1,286 | 2,163; 1,647 | 2,900; 2,179 | 4,873; 3,839 | 15; 20 | 9%; 9% | 27%; 27% |
| 138; 143 | 2,916; 2,474 | 3,293; 3,293 | **3,539; 5,702** | 6,969; 6,934 | 31; 22 | 19%; 20% | 52%; 40% |
| 129; 141 | 3,015; 2,834 | 3,555; 3,342 | **6,259; 6,881** | 9,870; 9,747 | 16; 17 | 18%; 21% | 43%; 54% |

The rate was 1.40, 1.04 and 1.09 times 0.13.1's. **Both releases lost about half of their rate when the hosts took a fifth of the time,** where the first machines had lost 2 to 5%. So cores 2.5 times as quick made no more tokens.
In the last two pairs a run has only about 20 rounds. In the last new run, 180 streams missed one round together, and that set its p99.

Over all six pairs the new program always had the higher rate and the shorter median gap. Its p99 gap was shorter in one, equal in one and longer in four. Whether it is better on machines of their own remains unmeasured.

No request failed. The runs on these machines, those [of 32](#wider-groups) included, agreed on all 51,218 tokens that two of them made. Two answers of 0.14.0 were compared with the reference, and were equal.

## Where a round goes

This is a `moehub trace` of 8 s, from an extra run of 18 s in which the hosts were quiet: 375 tokens/s, with a median gap of 1,073 ms and a p99 of 1,188. A round had 398 streams and about 175 prompt rows.

| Ms a round, for the mean worker | Measured | The limit | How the limit is counted |
|---|---|---|---|
| Experts | 322 | 115 | `bench/roofline.py`, with the 18.7 T multiply-adds/s that `machine_limits` gave for 4 bits on the 15 workers |
| Attention, the shared expert and the head | 256 | 63 | The same, with 14.0 T |
| Reading weights | Within those | 91 | Their 972 GB/s |
| Sending, receiving and combining | 122 | | |
| Waiting for replies | 331 | 134 | 48 round trips of 2.8 ms |
| Handing over, and between rounds | 32 | | |
| **The round** | **1,062** | **313, or 223 in two micro-batches** | Without the links' rate |

So a quiet round reaches 21% of the roofline, and the runs above 17 to 18%. The links are a limit that it leaves out: a worker sent 57 MB a round, which at preflight's 519 Mbit/s would take 0.88 s.
That rate is no ceiling, though, since 0.13.1 averaged 500 Mbit/s while it also computed.

| A layer, in ms after the median runner began it | Half had finished | The last |
|---|---|---|
| Attention, until the runner calls | 3.1 | 10.8 |
| The calls have arrived, and the experts begin | 9.5 | 12.7 |
| The experts | 16.3 | 21.1 |
| The replies have arrived, and the next layer begins | 23.2 | 30.8 |

Workers now compute for 54% of the time, where [0.13.1's](where-the-time-goes.md) did for 27% on other machines. The kernels take 3.2 times their limit in registers, and 1.4 times what preflight's rate for real kernels allows. The round ran as one micro-batch.

## Wrong guesses

- **That the rule for bad links convicts sound workers.** A first trace showed a worker without any experts' calls in a healthy group, and in another run some worker was left out in 26 of 58 readings. But the hosts had stolen 14% and 23% of those machines' time.
  `status` calls that "its links lose or delay packets", which here is true of the tunnel but does not name the cause.
- **That the tunnels would take several cores,** so that fewer threads would be quicker. They took 0.3 of a core, and three cores were idle.

## The planner

Each prediction is from preflight's medians. The planner was [refitted](planning-the-round.md) between the two sets of runs, with the first set's figures in view, so only the last row tests the new fit.

| Tokens/s; p99 gap, ms; first token, s | 97bb3f8a predicted | 6c8edd2d predicted | Measured |
|---|---|---|---|
| Zen 3, 400 streams | 189; 2,432; 29 | 346; 1,347; 20 | 284 to 317; 2,114 to 2,523; 17 to 24 |
| Zen 3, 32 streams. One run of 35 s, with two prompts | 35; 1,150; 15 | 64; 685; 11 | 83; 963; 3 and 7 |
| Zen 4, 400 streams | | 493; 902; 14 | 141 to 296; 2,179 to 6,881; 17 to 22 |

The new fit is near the quiet run's 375 tokens/s and 1,188 ms. It knows nothing of stolen time, and on the busy hosts its rate was 1.7 to 3.5 times too high.

## Wider groups

Does a group in step get faster from 16 to 32 and 64 machines? [On one machine](bad-peers-in-step.md#wide-teams) more workers only share the same cores, so it shows the count of messages and nothing of the speed.
The planner said no: it predicted the same rate for all three, and would set the further workers aside.

We took the smallest cluster that seemed to answer it: 64 machines of three cores, two of them for the worker, with the `scale` model. With round trips of about 2 ms that should have been `wire`, the real job in slow motion.
The sizes took turns on the same machines, with the same load as above, for 20 s after 12 to 14. The machines were Zen 5 with AVX-512, 2.1 ms apart. Hosts stole about a tenth of their time, and up to 60% of one's.

| Machines | Tokens/s, two runs | Median gap, ms | p99 gap | Longest pause | A worker computes, ms a round | The last runner's attention ends after the median's, ms |
|---|---|---|---|---|---|---|
| 16 | 669; 849 | 549; 426 | 995; 831 | 1,712; 2,071 | 86 | 3.8 |
| 32 | 492; 492 | 696; 713 | 1,966; 1,303 | 3,199; 2,495 | 47 | 3.5 |
| 64 | 397; 314 | 942; 1,188 | 1,409; 2,163 | 2,395; 4,027 | 32 | 18.7 |

**Wider was slower.** The work does divide, but every layer waits for the worst of more hosts and links. No request failed, and the sizes agreed on all 48,851 tokens that two runs made.
The last two columns are from one trace of 2 s for each size. The one of 64 is of a third run, which gave no report because of [a bug in the load tool](bugs/bench-cuts-off-its-own-cancels.md). Two more runs were lost to a mistake in our own timing script.

**The experiment was badly proportioned.** `wire` suits Zen 3 cores, and these were six times as quick, so at 16 machines only an eighth of a round was arithmetic. There was little for more machines to win.

That left a question: does the real model, whose workers compute for half of a round, gain from 32 machines? We added 16 to the Zen 4 machines, for one pair of 40 s in which the hosts stole a tenth of the time.

| `full`, 6c8edd2d | Tokens/s | Median gap, ms | p90 gap | p99 gap | Longest pause |
|---|---|---|---|---|---|
| 32 machines | 247 | 1,294 | 3,097 | 4,456 | 8,086 |
| 16 | 255 | 1,393 | 1,942 | 3,867 | 5,901 |

It gained nothing that one pair can show, so 64 were not tried. Hosts that do not stall might give another answer.

## 1,000 machines: not run

Would 1,000 machines hold 100,000 streams at a p99 gap of 40 ms while 2% are lost? Smaller runs already say no, for machines like these.

Groups do not wait for each other, and [nothing that they exchange](many-groups.md) grows enough to matter at 60. So the question is whether one group of 15 can hold 1,640 streams at 40 ms, which is at least 41,000 tokens/s.
[Four such groups](budget-on-many-machines.md), held to that gap, made 17,500 to 19,400 tokens/s each. With 1,700 streams [a group alone](scaling.md#what-a-group-holds) had a p99 gap of 68 to 152 ms.
Those were earlier releases, but this one is [no quicker with the small model](the-tuned-round-measured.md#the-fernhollow-run), and it would have to be twice as quick. This is an inference, not a measurement.
