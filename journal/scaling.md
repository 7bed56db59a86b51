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
