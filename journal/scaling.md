# From one group to many machines

## The first attempt

The plan was 16, 64, 256 and 1,000 machines. Five requests for 8 to 17 were refused before one for 16 succeeded. A request for 48
more gave 31, and one for 209 was refused; a last one for 81 gave 69. So its sizes were 16, 47 and 113, at commit 60d60ff, with 400 users a group. They made 734, 751 and 705
tokens/s for each serving core, and 113 machines held 2,646 streams at 25 tokens/s. Losing two of the 113 broke no promise; the worst
second was at 86%. [The second attempt](#256-and-1000) got every machine that it asked for, and [earlier trials](earlier-trials.md#many-machines) has its figures.

Workers had one core and coordinators two, so that 1,000 machines would have stayed affordable and every size had the same
groups. The price is that the network's tunnel shares the worker's only core.

## What 16 showed

- **The load generator mistook a power loss for silence** ([Deploying, and losing power](real-machines.md#on-16-machines)).
- **A group holds 400 to 450 streams at 25 tokens/s, not the 700 that I expected.** moehub got only a third of each worker's core.
  With 650 users the rate did not rise (11,700 and 12,700 tokens/s), and the first prompts were still queued after 45 s.
- **Standbys repeat 0.25 to 0.55 steps a token**, against 0.003 or less on one machine with a core for each worker. The tunnel's
  jitter passes the standby's limit. I did not try a longer limit.

## What 47 showed

- **My first comparison was mostly noise.** The service made 81% of three single clusters' mean, and in the next run 107%. Eight hot
  prompts of log-normal length make 80% of the requests, so the seed decides how much prompt work a run has. Later runs fixed the
  seeds and used the same machines for both sides.
- **Relaying costs little.** With every group called equally the service made 43,600 and 40,600 tokens/s; with a sixth of the
  streams relayed, 43,800 and 37,300.
- **A wrong guess: that rebalancing did harm.** In some runs a span went from three copies to two, because another span's workers
  had measured busier. Turning it off changed nothing that two runs can show, so it stays.

  | Total tokens/s, two sets of seeds | Rebalancing | `rebalance_interval_s = 3600` |
  |---|---|---|
  | Three separate clusters | 43,700 and 42,200 | 40,800 and 32,200 |
  | One service | 43,800 and 37,300 | 40,600 and 41,700 |

- In two of those ten runs, with no fault injected, one generator moved a coordinator's 133 streams to the others, and none failed. It
  does that after half a second without an answer; I did not find the cause.
- **Moving standbys to a spare gained nothing that I could measure** ([the change](groups.md#a-spare-that-stayed-idle)). With the
  same seeds and one worker lost, one run without it fell to 90% and was back at 95% after 6 s; one with it fell to 81%, before
  the spare had joined, and was back after 7 s. Half a minute later the spare had 319 and 285 caches: with answers of a minute,
  new streams fill it soon enough. It stays for longer answers, where the local run left a spare with none.

## What 113 showed

Nothing broke. As separate clusters the seven groups made 8,300 to 15,200 tokens/s, and held 2,302 streams at 25 tokens/s. As one
service they made about the same total and held 2,646, even with two machines lost, because [shares follow the measured
rate](groups.md#unequal-groups): the groups had from 341 to 483 streams. That is one run of each.

The worst second after the loss came about 6 s later, when the spare joins, as it did in the first run at 47. Copying caches to the
spare may be the cause; I did not test that.

## 256 and 1,000

Nothing in the server was changed for these sizes.

- **The same kind of group made 9,100 tokens/s, not the 13,200 of the first attempt.** It had 440 users instead of 400, and a
  larger `planned_streams`, so none was refused. One group with nearly all others idle was no faster. I did not run the old commit on these
  machines, so I cannot say how much is the hosts.
- **One-core workers could not have held 25,000 streams**: 16 groups held 4,976, which makes about 20,000 for 64. So I tried two
  cores, on three groups with one seed and 480 users, and gave them to the workers added for 1,000.

  | A worker | Tokens/s of the group | p99 first token | Hedged steps a token |
  |---|---|---|---|
  | 1 core | 6,800 | 60 s | 0.40 |
  | 2 cores, 1 thread; two groups | 13,900 and 18,800 | 58 s | 0.12 and 0.14 |
  | 2 cores, 2 threads | 22,600 | 1.2 s | 0.27 |

- **That also explains the slow first tokens at 113.** The median stays under 2 s, while the slowest have waited since the ramp. They
  do so on two cores as well, until prompts get the second thread. So it is the share that a busy lane leaves to prompts, not the size
  of the cluster.
- **The generator's machine was a bottleneck once.** In the first run with faults at 256, one machine of 8 cores read 75,000
  tokens/s for eight groups. Its users had a p99 gap of 130 to 230 ms and pauses of up to 3 s, before the faults too; the other
  generators' had 58 ms. None of 11,361 streams failed and no promise was broken, and 4,595 were held at 25 tokens/s. The run was
  repeated with two groups on each generator's machine, and none had more at 1,000.
- **No generator moved streams off a healthy coordinator again**, in over 100 runs of a group. The cause at 47 stays unknown.
- **Two workers of one group are the expensive loss.** Three groups lost two. In two of them about a third of the streams were
  replayed, which is the share that has both caches on a given pair of a span's three holders. Each coordinator replays four at a
  time, and the last seen to go on had waited 19.9 s. One generator had a stream still waiting when the run ended, after 24.6 s. A
  long context at the back of the queue would explain that, but its record was not kept. Other groups had idle room, but a stream cannot leave its group.
- The merged report counts those replays twice, as 725, because two generators read the same group's status.

## With three copies and checkpoints

[The final figures](#the-final-runs-of-070) are of commit 876a586. An earlier build of the same version had run on another set of 256 machines, with the same load:

| | Two runs | 0.6.0, one run between them |
|---|---|---|
| Tokens/s before the loss | 504,000 and 502,000 | 383,000 |
| Streams at 25 tokens/s or more | 8,604 | 8,587 |
| Each group's p99 gap | 42 to 83 ms, worse in half the groups | 45 to 55 ms |
| Longest pause before the loss | 449 and 219 ms | 140 ms |
| Longest pause after it | 0.76 and 0.83 s | 12.1 s |

The ratio of the rates was 1.31 then and 1.34 in the end, so most of the difference is the machines. In all four final runs, the two longest pauses before the loss were in the two
groups that shared one generator's machine. That points at the machine rather than the servers, but I did not move the generator to prove it.

### What a group holds

Dividing that rate by 25 predicted about 80,000 streams on 1,000 machines. It was too low: with 540 users a group waits on round trips, and more users raise its rate from 33,000 tokens/s to
about 50,000. To choose the load, groups of 2-core machines ran as separate clusters, measured for 10 s from 65 s after the first user. Each row is one group.

| Users | Workers' `threads` | Tokens/s | Held | p99 gap | p99 first token |
|---|---|---|---|---|---|
| 1,700 | 1 | 50,900 | 1,692 | 76 ms | 0.4 s |
| 1,700 | 1 | 51,000 | 1,695 | 95 ms | 0.5 s |
| 1,700 | 2 | 47,200 | 1,604 | 152 ms | 0.6 s |
| 1,700, with `planned_streams = 500` and `kept_tokens_per_s = 27` | 1 | 45,300 | 1,617 | 68 ms | 7.8 s |
| 2,000 | 1 | 58,900 | 1,967 | 76 ms | 0.4 s |
| 2,000 | 1 | 42,200 | 55 | 92 ms | 39 s |
| 2,000 | 2 | 55,900 | 1,868 | 94 ms | 0.5 s |
| 2,300 | 1 | 42,300 | 3 | 101 ms | 50 s |

Without pacing there is a cliff, since all of a group's streams fall below 25 tokens/s together. Pacing gave a shorter gap and made prompts wait. I chose 1,720 users, one thread and no pacing.

**The first try was spoilt, probably by the generators again.** With two busy groups on each generator's machine, the tunnels there used a whole core. Five of the eight machines had pauses
of 5.8 to 25 s, with no fault injected. With one busy group each, and more users, the longest pause was 446 ms. So at 1,000 every group had a generator's machine to itself.

### 1,000 again

The plan was 61 equal groups with 104,920 users, on 2,048 cores. Only a smaller set could be had, of 1,883 cores. Nine groups therefore got workers of one core and 600 users, a guess that held.
That left 94,840 users, so the goal of 100,000 streams was out of reach before the run began. Sixty-one groups at the 1,650 that the larger ones held on average would just pass it, but that was not run.

- **Size cost nothing that one run can show.** The users of a larger group got 48,600 to 51,600 tokens/s, as those of a group alone had.
- **The coordinators were the full machines.** They had 0.24 of a core idle on average and the workers 0.58. The tunnel took 0.45 of a coordinator's core and the host 0.29.
- **A lost coordinator is now the expensive loss.** The four groups that lost one had pauses of 1.07 to 1.42 s, as each moved some 570 readers to two full machines. The group that lost two holders had 0.31 s.
  One group that lost a worker had 1.17 s, and one that lost nothing 1.37 s. Their streams may have been relayed to a lost coordinator; I did not trace them.
- The cut took 11 s to reach all 20 machines, so it was gentler than a loss at one instant. The two holders went within a quarter of a second of each other.
- Streams were not read again afterwards, as they had been at [the first 1,000](earlier-trials.md#1000-machines), which held 27,852 under a different load.

## The final runs of 0.7.0

These were virtual machines with AMD EPYC cores on shared hosts. Their network ran through tunnels that used the same cores, with a round trip of at least 2 to 3 ms. A group was 3 coordinators and 12 workers,
and served `fernhollow` in 4 spans, with one hub, one API lane and `planned_streams = 1000`. Each had its own generator of the [default load](../docs/reference/bench.md#the-default-load), which was 0.6.0's:

    moehub bench --url URLS --model DIR --users N --ramp R --measure-at T --seconds S --threads 2 --check 2

During each run 2% of the machines were cut off for good, two holders of one span among them. **No stream failed, and every answer that was checked matched the reference.**
A stream is **held** if it made at least 25 tokens/s over the measured time, which includes the loss.

### 256 machines

There were 16 groups and 8 spares on machines of 2 cores, with `threads = 2`, and 8 machines of 4 cores for the generators. A group had 540 users, far fewer than it can hold. Measurement began 20 s after the first user
and lasted 40 s. About 13 s in, a coordinator and four workers were lost.

| | 0.7.0, three runs | 0.6.0, after the first of them |
|---|---|---|
| Tokens/s before the loss | 539,000; 530,000; 524,000 | 397,000 |
| The same for each of 480 serving cores | 1,122; 1,104; 1,091 | 826 |
| Streams held, of 8,640 users | 8,606; 8,606; 8,607 | 8,582 |
| p99 gap before the loss | 49; 45; 47 ms | 47 ms |
| The same in the worst group | **205**; 78; **123** ms | 102 ms |
| Longest pause before the loss | **0.91**; 0.51; 0.50 s | 0.46 s |
| Longest pause after it | 0.96; 1.00; 0.64 s | 14.5 s |
| Longest pause in the group that lost two holders | 0.28; 0.17; 0.10 s | 14.5 s |

### 1,000 machines

There were 61 groups, 24 spares and 61 generators, and workers had `threads = 1`. In 52 groups every machine had 2 cores, and the group had 1,720 users. The other nine had workers of one core,
with `speed = 35`, and 600 users. Measurement began 65 s after the first user and lasted 60 s. Between 41 and 52 s, 4 coordinators and 16 workers were lost.

| | 0.7.0, **one run** |
|---|---|
| Streams held, of 94,840 users | 91,147 |
| Tokens/s before the loss | 2,809,000, or 1,631 for each of 1,722 serving cores |
| Gap | p50 32 ms, **p99 97 ms** |
| First token | p50 0.28 s, p99 0.72 s |
| Longest pause before the loss; after it | 0.55 s; 1.42 s |
| Tokens/s in the worst second; in the last | 94% and 97% of the rate before the loss |
| Requests; refused; answers checked | 232,910; 0; 122 |

The run ended 8 s after the last machine was lost, before the rate had fully returned. **This load is near a group's limit:** of three such groups that ran alone with 2,000 users each,
[one held almost none](#what-a-group-holds). With `planned_streams` this high, [admission](../docs/internals/scheduling.md) does not keep the pace.
