# Trials of earlier versions

These are the fault trials and measurements of the engine that 0.7.0 replaced, as they were recorded at the commits named. They are kept because
several used real machines, and because the worse runs say how much the hosts varied. [Performance](../docs/reference/performance.md) has today's figures.

## Dropped packets

The 16 hosts of Operations ran as network namespaces on one busy machine, with `fernhollow` in 5 spans
and 100 users. Each cut lost packets in silence for 8 s, and clients could still reach every coordinator. No stream
failed and `moehub check` found no violation. The rows marked * are from version 0.1.0, in two runs of 1,455 streams in all;
the others are from one run of 273 streams, with 16 answers compared with the reference.

| Cut | Who waited | Longest pause |
|---|---|---|
| One coordinator from all other nodes | Its readers, until sent elsewhere | 3.8 s |
| Only the packets to that coordinator | The same | 3.6 s |
| Six workers from seven others | Streams whose route crossed the cut | 1.0 s |
| Only the packets from those six | The same | 0.8 s |
| All coordinators from 13 workers* | Everyone | 8.3 s |
| Two workers from all other nodes* | Nobody | Under 0.25 s |
| One worker from three others* | Nobody | Under 0.25 s |
| One coordinator from five workers* | Some streams, in one run | 7.5 s, and under 0.25 s |

A coordinator that is cut from its peers but still reaches the workers cannot tell that they serve, so it keeps its
readers for up to `stall_timeout_s`.

## Power loss

    MOEHUB_FULL_LOAD=1 pytest -s tests/cluster/saved_streams/test_power_loss.py    # as root; `make test` runs it with 12 users

Each coordinator keeps its records on its own ext4 file system, which is shut down without a flush as the process is
killed. Afterwards every stream is read again and the history is checked, with 32 answers against the reference. When
every node loses power, nine streams are also read back before any worker starts, so their tokens can come only from
disks. With the record log's `fdatasync` turned into nothing, both of those cases fail.

These ran at commit e7234a5 with 18 processes and 400 users, on one machine that was busy with other work. The nodes were
started again at once. No stream failed and no promise was broken.

| Power is lost by | `/health` is 200 after the restart | Longest pause |
|---|---|---|
| One coordinator | 0.8 s | 43 ms |
| Two coordinators | 0.4 s | 1.1 s |
| Two, and only one returns | 1.3 s | 1.7 s |
| Every node | 0.2 s after the workers start | 8.3 s, in which 400 caches are computed again |
| Every node, and one coordinator stays away | The same | 11.6 s |
| A coordinator and a worker, which return with empty disks; then a second coordinator | 0.3 s | 2.2 s |

## Real machines

These ran on the 16 virtual machines of Operations and the added worker, under 400 users of the
default load, with TLS. Some users called the coordinators and some HAProxy. After each run every stream was read again, and
`moehub check` read each generator's record and compared 24 of its answers with the reference.

**Replacing machines**, at commit 2bdc861. Each was destroyed, and about 50 s later a fresh one with the same name and address was
installed from the package. None of 1,695 streams failed and no promise was broken.

| Destroyed, in turn | Longest pause, direct | Through HAProxy | A new coordinator caught up in |
|---|---|---|---|
| A worker | Under 0.25 s | Under 0.25 s | |
| A coordinator | 1.2 s | 4.0 s | 2.9 s |
| Another coordinator, and the worker beside it | 1.6 s | 4.3 s | 3.3 s |

Another 515 streams of that run went through the `haproxy.cfg` of version 0.2.0, which sent no probes, and **77 of them broke
`never-silent`**. Then every node lost power, and only the two replaced coordinators were started, with no worker. They gave
back all 4,202 streams acknowledged since the installation, with all 6.7 million tokens that clients had received.

**Power loss and cuts**, at commit 6b390b9, on the same disks. A power loss dropped unsynced writes and closed no connection;
a cut lost packets in silence. In one run of 275 s none of 1,559 streams failed and no promise was broken. Clients could reach
every running coordinator. The hosts were busy with other work, and the cluster made about 10,000 tokens/s.

| Fault | Lasted | Longest pause |
|---|---|---|
| One coordinator loses power | 5 s | 1.8 s |
| Two lose power | 6 s until one returns | 8.5 s |
| Every node loses power | 7 s | Tokens within 2 s of the restart. The last stream paused for 56 s, since every cache is computed again |
| A coordinator is cut off; or only the packets from it | 8 s | 4.2 s |
| The coordinators are cut off from each other | 8 s | 8.7 s |
| A worker is cut off; or only the packets from it | 8 s; 4 to 10 s | Under 0.25 s |

Scaling has the loss of 20 machines out of 1,000.

The systemd unit was tested on five Debian 12 guests under QEMU's
software emulation, each with its own kernel, disk and systemd, serving `tiny` to three users through HAProxy. They were
installed from the package as Operations says. Under that load every node was drained and restarted, a
coordinator moved to a new guest, and all five guests lost power at once. The units came back at boot. All 59 streams
were read again and equalled the reference. Emulation is too slow for the times to mean anything.

## Changes without downtime

The package of commit 2bdc861 was installed as above on 16 virtual machines, three of 2 cores and
13 of 1, with `fernhollow` in 5 spans. They had neither systemd nor `ssh`, so the unit's command ran as its user and `rsync`
copied on each host. Through HAProxy, with TLS on both of its sides, 400 users of the default load got 14,500 tokens/s for
200 s while all of these were done. None of 1,993 streams failed, and `moehub check` found no violation, with 24 answers compared
with the reference.

| Change | Took | Longest pause |
|---|---|---|
| None | | 0.12 to 0.25 s |
| Drain and undrain a worker | 1.2 s to drain | 0.10 s |
| Drain and restart each of 15 workers | 1.8 to 3.1 s each | 0.8 s; over 0.25 s for about a third of them |
| Drain a coordinator, four times | 10 s | 1.2 to 1.7 s |
| Add a worker on a 17th machine | 0.5 s from its start until `up` | 0.18 s |

Most of a coordinator's pause is TLS: its 133 readers reconnect at once, and each costs the proxy about 9 ms of processor time.

Those machines were saturated. The package of commit 90800bc ran on 16 machines of 4 cores with `--threads 4`, without TLS or a proxy, and
gave the same users 101 to 110 tokens/s each. None of 24,473 requests failed, and 160 answers were compared with the reference.

| Change | Times | Longest pause: median | Worst |
|---|---|---|---|
| None, for 402 s in all | | | 82 ms |
| Drain and undrain a worker | 3 | 71 ms | 99 ms |
| Restart a worker | 45 | 56 ms | 139 ms; four were over 100 |
| Add a worker | 2 | | 50 ms |
| Restart or replace a coordinator | 4 | 84 ms | 154 ms |

The four came seconds after the worker's exit. On these machines any program that frees much memory stops the network for about 100 ms
at a time. Three were on a host that also ran a coordinator, so give coordinators their own hosts if yours do that.
Guarantees has the replacement of machines.

## Against the baseline

**The baseline** is commit e2f3984 with `--layout per-layer`. Each pair ran alternately, three or four times each for 10 s, on a
machine of 32 AMD EPYC cores with **AVX2 only** (family 25).

| Median (range) | Tokens/s a stream | p99 gap, ms | p99 first token, ms |
|---|---|---|---|
| Baseline | 26.2 (26.0 to 26.8) | 55 (55 to 59) | 539 (501 to 544) |
| a2eba35 | 82.8 (82.3 to 84.7): 3.2 times the baseline | 16.9 (16.5 to 17.2) | 504 (471 to 561) |
| Baseline, on a busy host | 16.8 (15.9 to 18.2) | 89 (79 to 91) | 771 (734 to 823) |
| 43816bd, on that host | 45.8 (44.3 to 48.0): 2.7 times the baseline | 29.2 (28.2 to 30.7) | 696 (688 to 704) |
| Version 0.3.0 | 91.5 (81.8 to 95.5) | 15.9 (15.0 to 17.2) | 479 (457 to 512) |
| fe833e1 | 91.9 (87.9 to 97.5): 1.0 times 0.3.0 | 15.9 (15.4 to 17.2) | 326 (283 to 387) |

Version 0.6.0 is within the noise of 0.5.0. On that machine, three pairs of 8 s gave 36,600, 19,800 and 33,400 tokens/s in all against 33,800,
26,400 and 33,700. The host took cores away during the second pair.

## On 16 machines

The 16 virtual machines of 4 cores had a 2 ms round trip, and their network tunnels used some of those
cores. Three runs of 20 s gave 105 to 109 tokens/s a stream, a p99 gap of 19 to 21 ms and a p99 first token of 406 to 514 ms. With 0.1% of
packets lost, the rate and gap were the same and the longest pause was 56 ms. Such machines differ: version 0.3.0 was as fast on these, and
made 171 tokens/s with a p99 gap of 9.7 ms on another set. Scaling has runs on smaller machines.

## Losing 2% of 1,000 processes

The same machine ran `tiny` in 65 groups of 3 coordinators and 12 workers (4 spans, one hub lane and one API lane), with 25
spares and 10 ms added to every round trip. The load was `moehub bench --traffic hot,heavy-tail,flaky --prompt-tokens 100
--history FILE`, and every second group's addresses got three times the users. Then 20 processes drawn at random, 5
coordinators and 15 workers, were struck at once, and `moehub check` read the record.

| One run each | Killed | Frozen for good |
|---|---|---|
| Users | 650 | 1,300 |
| Streams, of which failed | 1,998; 0 | 2,328; 0 |
| Compared with the reference | 1,993: all that got a token | 1,200 |
| Broken promises | 0 | 0 |
| Spares put to work | 15 | 18 |
| Longest pause | 1.8 s | 4.4 s |
| Sockets under load, median and most: a coordinator; a worker | 45, 60; 17, 21 | |

The machine was overloaded, with pauses of a second before the fault too. So these runs test the promises and the spares,
not speed or how fast it returns.

## Where no worker can hold a layer

`fernhollow` has 48 layers, so a worker capped at 1/80 of the experts needs the `mixed` layout:

```sh
moehub chaos --preset fernhollow --workers 200 --layout mixed --rtt-ms 0.3 --set workers.max_expert_share=1/80 \
  --faults 16 --users 16 --prompt-tokens 40 --max-tokens 60 --distinct 16 --seed 7
```

That is each of the 16 kinds of fault once, with 203 processes on the same machine. Of 700 streams none failed and no
promise was broken; the 691 that got a token equalled the reference. The longest pause was 3.8 s.

## Capacity and uneven traffic

Commit 272447c, with `--seconds 30` where the users are 1,600 and `--seconds 8` elsewhere:

| Load | Total tokens/s | Streams served at once | p99 gap, ms | Also |
|---|---|---|---|---|
| `--users 1600`, 3 runs | 73,300; 93,800; 86,700 | 1,493; 1,593; 1,566 | 34.8; 34.6; 39.2 | The rest queue. Version 0.5.0, once: 75,200 and 1,493 |
| `--users 1100`, one worker killed | 81,400 | 1,093 | 20.1 | None queued. Longest pause 52 ms |
| `--users 1600 --traffic overload`, 3 runs | 91,300; 96,200; 101,400 | 1,919; 2,004; 2,146 | 46.3; 48.1; 36.9 | The excess queues or gets 429 |
| The same with version 0.5.0, 2 runs | 85,800; 93,800 | 1,783; 1,978 | 38.9; 36.1 | |
| `--traffic burst` | 64,800 | 440 | 16.6 | p99 first token 2.5 s |
| `--traffic heavy-tail` | 59,000 | 391 | 12.8 | First token p50 88 ms, p99 6.1 s |
| `--traffic hot` | 71,600 | 398 | 10.8 | p50 first token 44 ms |
| `--traffic flaky` | 67,300 | 312 | 12.0 | |

The limit on streams follows the measured rate, so the count follows the host. It falls faster than it rises, and settles where a stream has about
48 tokens/s. A fresh cluster in overload takes 15 to 20 s to reach its full rate: at commit fe833e1 it made 85% to 94% of its peak in runs of 15 s, and
98% to 105% in runs of 45 s. With one worker killed, that commit served 1,580 of `--users 2000` at once, with a p99 gap of 28 ms. In a quiet hour, commit
ecc18a2 held 3,880 streams in overload with a p99 gap of 31 ms, at 176,500 tokens/s against 163,700 for `--users 1600`.

Overload costs more when the excess is mostly prompts. With all 4,800 users starting out of step (`--users 4800`), requests
have four times the prompt for each token of answer. Commit 15f5118, at `kept_tokens_per_s=30`, then made 54,600 tokens/s
against 80,300, with a p99 gap of 52 ms.

## Against llama.cpp

`bench/compare_llama_cpp.py --seconds 8` measures both in one run. llama.cpp 9222 runs as one whole copy on each core, at
the best settings found, and is timed on decoding alone. moehub does its whole job.

| Total tokens/s, 400 streams | moehub | llama.cpp | Ratio |
|---|---|---|---|
| `fernhollow`, commit 272447c | 74,800 | 6,560 | 11.4 |
| `fernhollow`, 3 runs of commit 5cb76f5 | 68,000; 77,100; 73,600 | 6,030; 6,420; 6,640 | 11.3; 12.0; 11.1 |
| `medium`, commit 272447c | 15,300 | 3,240 | 4.7 |
| `medium`, 3 runs of commit 5cb76f5 | 14,700; 14,300; 14,600 | 3,240; 3,300; 3,390 | 4.5; 4.3; 4.3 |

**The ratio depends on the host**, because moehub is limited by memory and llama.cpp by arithmetic. Version 0.5.0 made 12,700,
12,200 and 11,600 on `medium` between those three runs, or 3.4 to 3.9 times. In an hour with slower memory its ratios were 2.7 to 3.0, and 8.8 to 10.0 on
`fernhollow`.

On this machine `moehub up` runs `medium` with one busy copy of each span, on five cores. Separate machines cannot
pool their cores like that, and `--set one_busy_copy=0` is nearer to them: with it version 0.5.0 made 7,920 tokens/s against 9,870 to 11,000, with a p99
gap of 70 ms against 44 to 47.

On the machine with AVX2 only, with 200-token prompts and 400-token answers, commit 272447c made 6,100, 5,950 and 6,420 tokens/s. Version
0.5.0, in turn with it, made 5,720, 4,630 and 5,840.

At commit d3889e5 on AVX-512, with 300-token prompts, the longest pause was 98 ms when a busy copy was killed and 130 ms when one was frozen.

## Soak

`bench/soak.py build/moehub --periods 6` ran the Fernhollow load for 30 minutes with a retention of 10 s and 1 GiB a worker. Of
68,081 answers none failed. The p99 gap of the whole run was 10.5 ms and the longest pause 50 ms. Workers' memory rises until kept
prefixes fill their share. A coordinator's rose by 0.7 MiB after the first ten minutes. That does not follow the number of requests:
1.2 million short ones in 150 s, at commit ecc18a2, added at most 1.1 MiB after the first 20 s.

| Mean over minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| A worker's memory, MiB | 401 | 397 | 396 | 396 | 396 | 396 |
| A coordinator's memory, MiB | 72.4 | 73.7 | 73.3 | 73.8 | 74.3 | 74.4 |
| A coordinator's descriptors | 233 | 233 | 233 | 233 | 233 | 233 |
| A store on disk, MiB | 43 | 43 | 44 | 45 | 44 | 44 |
| Total tokens/s | 73,900 | 73,100 | 87,000 | 70,700 | 75,800 | 66,800 |
| The p99 gap of each 100 ms, ms | 10.0 | 10.1 | 9.1 | 10.5 | 10.1 | 11.1 |

## Many stored records

    build/records_bench --dir D --answer 20 --prompt 2980 --retention-s 20000 --fill N    # then with --seconds 0 --wipe

Each figure is one run at commit 8afd1ed, beside other work.

| Records | Restart | Reading a finished record, p50 | Catching up after a wipe | A member's heap |
|---|---|---|---|---|
| 18,000 (220 MB) | 0.28 s | 0.18 ms | 2.8 s | 19 MB |
| 180,000 (2.1 GB) | 1.4 s | 0.21 ms | 16.3 s | 52 MB |

## The gateway, before the new engine

`bench/plain_clients.py build/moehub` runs the Fernhollow load on one machine: 18 users of the stock `openai` SDK with retries off, and 382 of
`moehub bench --no-resume`. These are three runs of commit c6a9c6b on 32 AMD EPYC virtual cores that other work kept busy. None of
1,705 SDK answers or 17,694 others was lost, and each SDK answer equalled a coordinator's own.

| One coordinator of three is | Longest pause of the 382, ms | Of the SDK's users |
|---|---|---|
| Left alone | 51, 24, 63 | 186, 235, 227 |
| Killed | 145, 55, 48 | 114, 39, 51 |
| Frozen | 113, 45, 48 | 87, 40, 29 |
| Cut off from everything | 112, 68, 23 | 93, 36, 30 |
| Cut off from the gateway | 30, 83, 24 | 40, 46, 34 |
| Cut off from the other nodes | 237, 213, 210 | 180, 151, 224 |
| Drained and restarted, each in turn | 24, 313, 44 | 132, 183, 48 |

The SDK's users share one Python process, which adds pauses of its own. Called directly while all three coordinators were upgraded, they lost
0 of 72 answers and the others 0 of 1,830, and the same with SIGTERM alone. The three drains took 58 s.

A gateway takes 23 us of processor time for each token, and saves the coordinators 26 to 32 us, since it does their HTTP. It adds about 1 ms to a lone
first token at a round trip of 0.3 ms, and used 38 MB. At 400 users the rate (49,000 to 55,000 tokens/s) and the gaps were the same with and
without it. That is from three alternating pairs of `moehub bench --dir DIR` and `--gateway`, 10 s each, with times from `/proc`.

## A message between two nodes

`build/link_bench` (built on request) has one lane send a 300-byte message to each of its peers and wait for all the echoes, over loopback.
These figures are from 32 AMD EPYC virtual cores, where waking a sleeping thread is most of the cost. CPU is for sender and
receiver together.

| Options | Round trip p50 | p99 | CPU a message | Reads a message | Sleeps a message |
|---|---|---|---|---|---|
| none | 91 us | 141 us | 37 us | 1 | 1 |
| `--peers 8` | 213 us | 322 us | 30 us | 1 | 0.69 |
| `--rtt-ms 0.3` | 388 us | 447 us | 78 us | 1 | 2 |
| `--rtt-ms 0.3 --peers 8` | 526 us | 635 us | 58 us | 1 | 1.28 |

## Saving

`records_bench` (built on request) runs three members in one process, with real links, stores and a 0.3 ms round trip, and times each token
from its append until it is saved. These figures are from 32 AMD EPYC virtual cores and one shared virtual disk. The first two rows
are from a quiet machine, and the rest from one with a load average of 50 to 100.

| `build/records_bench --dir FOLDER` with | Result |
|---|---|
| `--streams 400`, 100,000 tokens/s | Wait p50 1.2 ms, p99 4.4 ms; 1.05 cores for each member; 101 bytes sent a token |
| `--streams 3000`, 100,000 tokens/s | Wait p50 1.4 ms, p99 4.2 ms; 1.07 cores for each member |
| `--answer 100 --prompt 2900 --tokens-per-s 20000 --retention-s 5 --seconds 100` | Each store stays between 31 and 81 MB; the three members use 160 to 180 MB after the first 40 s |
| No load | 2 to 6 ms of lane time a second, no commits, and only heartbeats |

## Many machines

These were virtual machines with AMD EPYC cores on shared hosts, which took 10 to 20% of their processor time. Their network ran
through tunnels that used about as much as moehub did, with a round trip of 2 to 10 ms, and equal groups differed in speed by
a factor of two. A group was 3 coordinators of 2 cores and 12 workers, with `fernhollow` in 4 spans, one hub lane, one API lane
and `planned_streams` above the load. The counts of machines include load generators and spares. All runs are of commit 6b390b9.

```sh
moehub bench --url URLS --users 440 --traffic hot,heavy-tail --seed N --ramp 33 --measure-at T --seconds 20    # for each group
```

Each size ran as one service, in which every second group passed half its users to its neighbour's addresses. The same
servers also ran, with the same seeds and users, as separate clusters of one group side by side. Those are the 16-machine figures.

### 16 to 256 machines

Workers had one core. With 440 users a group they were saturated, and a stream got about 22 tokens/s.

| Machines | 16 | 64 | 256 |
|---|---|---|---|
| Groups; clusters side by side | 1; 16 | 4; 4 | 16; 1 |
| Total tokens/s | 5,300 to 12,300 | 34,300 to 46,100 | 148,000 |
| For each serving core, without idle spares | 506 | 531 | 514 |
| Over the 16-machine figure | | 105% | 102% |
| p99 gap | 86 ms | 81 ms | 78 ms |

With 330 users a group, the 256 machines made 159,600 tokens/s and held 4,976 streams at 25 tokens/s or more.

### 1,000 machines

There were 62 groups, 20 spares and 50 load generators, for **one run of 45 s** after a warm-up of 53 s. In 44 groups the workers had 2
cores, `threads = 2` and `speed = 220`, and the group had 540 users. In the other 18 they had one core and 270 users. That is 1,646
serving cores.

| | |
|---|---|
| Users | 28,620 |
| Total tokens/s, before the loss described below | 1,145,000, or 696 for each serving core |
| Over the 16-machine figure | 97% |
| Streams held at 25 tokens/s or more, over the whole run | 27,852; the mean was 40 tokens/s |
| Gap between tokens | p50 23 ms, p99 51 ms |
| Time to first token | p50 0.24 s, p99 11 s |
| Memory and descriptors of the largest coordinator; worker, among 664 nodes sampled | 87 MiB and 391; 696 MiB and 33 |

The 16-machine figure is 44 × 23,255 + 18 × 8,839 tokens/s: the means of the 30 and 15 groups of each kind that had lost no machine.
Four groups that ran with all other machines idle give 96% instead. No higher load was tried, and the two-core workers were not
saturated.

![Throughput by the number of machines; dotted lines are in proportion to the cores](images/machines.png)

A busy worker of one thread leaves little time for long prompts. With only such workers the p99 first token took 13 s at 330
users a group and 47 s at 440, counting prompts still waiting from the ramp. A second core and thread brought it to 1 to 3 s in
three runs of four.

### Losing 2% of the machines

The machines were lost together under that load. Afterwards every stream was read again, and `moehub check` read every record.

| Machines | 1,000 | 256 |
|---|---|---|
| Lost | 5 coordinators and 15 workers, drawn at random and destroyed | 1 coordinator and 4 workers, cut off and without power |
| Streams, of which failed | 73,467; 0 | 11,915; 0 |
| Broken promises; answers compared with the reference | 0; over 400 | 0; 16 |
| The worst second's throughput | 95% | No dip beyond the usual 4% |
| Back at 99% after | 8 s | |
| Longest pause | 19.9 s among those that ended; at least 24.6 s | 1.0 s |

At 1,000 every lost worker's place was taken by a spare within about 6 s. The long pauses were in two groups that each lost two
workers: 362 streams there had lost both copies of a cache, and waited their turn to have it computed again. At least one
was still waiting when the run ended 24.6 s after the loss.

![Throughput and gaps as 20 of 1,000 machines are lost](images/machines-lost.png)

## 0.7.0 against 0.6.0

These ran on one AMD EPYC of 32 virtual cores with AVX2. Machine B had AVX-512 VNNI. The 16 machines had 8 cores each with AVX-512 VNNI, and a round trip of at least 3 ms.
They ran `moehub init --threads 8` with `max_expert_share=10/48` and plain HTTP, and four more sent the load.

### The Fernhollow run

    bench/compare.py OLD/moehub build/moehub --pairs 6

This alternates fresh clusters of two builds in runs of 3 s, with 0.6.0's client for both, and checks an answer in each. A ratio is the geometric mean over the pairs, with its 95% interval.

| | Pairs | Tokens/s in all | Ratio to 0.6.0 | p99 gap, ms | Ratio to 0.6.0 |
|---|---|---|---|---|---|
| Default | 6 | 36,700 to 45,200 | 1.06 (0.98 to 1.16) | 13.0 to 15.6 | 0.91 (0.84 to 0.98) |
| Without [smoothing](../docs/internals/architecture.md#even-gaps), `smoothing_s=0` | 4 | 42,200 to 52,700 | 1.08 (0.94 to 1.25) | 16.8 to 19.1 | 0.91 (0.84 to 0.99) |
| 4 workers of 7 threads with `max_expert_share=1/2`, against 0.6.0's 15 | 3 | 49,900 to 57,700 | 1.22 (0.96 to 1.55) | 10.4 to 12.4 | 0.81 (0.59 to 1.10) |
| `--layout per-layer` | 3 | 12,600 to 13,600 | 1.14 (1.01 to 1.29) | 40 to 42 | 0.92 (0.87 to 0.98) |
| `medium` with 200 users, against `one_busy_copy=0`; answers not checked | 2 | 4,000 | 1.06 (0.58 to 1.93) | 66, 74 | 0.79 (0.35 to 1.81) |

0.10.0 and 0.9.0 [run at one speed](cost-of-the-fixes.md#0100), within the noise. The default's p99 first token was 170 ms, against 280. A token took 2.5 packets and 7.9 system calls on the nodes, against 6.9 and 15. [The roofline](roofline.md) has the limits.
The third copy of each cache and the checkpoints cost 5.3% of the rate (0 to 10%) and add 4.7% to the p99 gap (0 to 9%).
That is over 18 pairs against `cache_copies=2` and `checkpoint_disk_mib=0`, whose answers were not checked.

| 400 users on 16 machines, three pairs of 10 s | Tokens/s in all | 0.6.0 | p99 gap, ms | 0.6.0 |
|---|---|---|---|---|
| `fernhollow` | 44,200 to 46,500 | 35,700 to 36,000 | 11.8 to 12.5 | 15.2 to 15.7 |
| `medium` | 16,000 to 16,400 | 14,500 to 14,800 | 31 to 35 | 35 to 38 |

### Many streams

A stream is **held** if it makes at least 25 tokens/s. Past what the cluster can hold, requests queue or get 429, as some did in all these runs.

| | Streams held | p99 gap, ms | Tokens/s in all |
|---|---|---|---|
| Machine B, `--users 1600 --traffic overload --warmup 20 --seconds 15` | 1,656; 1,926 | 39; 39 | 52,600; 61,100 |
| 0.6.0, between those | 1,227 | 32 | 55,500 |
| 16 machines, 3,600 users, for 10 s from 45 s after the first | 3,153; 3,437 | 37; 38 | 111,000; 122,000 |
| 0.6.0 with 2,400 users, in turn with those | 1,581; 1,553 | 29; 29 | 72,000; 72,000 |

Gaps are longer while a crowd's first prompts are still queued.

### Failures under load

`bench/faults.py build/moehub CASE` runs each case of this section and the next on a fresh Fernhollow cluster. No stream failed.

| Case | Fault | Longest pause | 0.6.0 |
|---|---|---|---|
| `one-worker` | A worker is killed | 22, 41 ms | 39, 38 ms |
| `one-coordinator` | A coordinator is killed, reconnecting included | 75, 95 ms | 74, 82 ms |
| `slow-worker` | A worker is frozen for 5 ms, a tenth of the time | 33, 25 ms | 34, 33 ms |
| `two-holders` | Two of a span's three holders are killed, under 1,000 streams | 99, 88 ms; a third report was lost | |
| `all-workers` | Every worker is killed, and restarted 0.5 s later, under 1,000 streams | 2.7, 3.1, 2.7 s | |
| `long-contexts` | The same under 150 streams of over 16,000 tokens; answers not checked | 1.7, 1.9 s | |
| | All 16 machines lose power under 400 users; counted from the first restart | 3.2, 3.1, 3.1 s | 19.6 s |

A power loss drops unsynced checkpoints, so streams are replayed from their start.

### Long prompts

| Case | Measure | 0.7.0 | 0.6.0 |
|---|---|---|---|
| `long-prompt` | First token of a lone 28,000-token prompt; answers not checked | 1.5 to 1.7 s | 13 to 16 s |
| | The same on 16 machines, checked | 0.9 to 1.0 s | 7.3 to 9.5 s |
| `heavy-tail --seconds 30` | p99 first token, for seeds 21, 22 and 23 | 2.9, 6.4, 1.1 s | 10.0, 14.2, 4.3 s |
| | p99 gap | 17, 17, 15 ms | 21, 22, 15 ms |

### Through a gateway

`bench/plain_clients.py build/moehub kill freeze upgrade` sends the Fernhollow load through a gateway from clients that never resume, 18 of them the stock `openai` SDK.
In three runs of each case on machine B, none of 7,744 requests was lost and no SDK answer changed.

| Case | Fault | Longest pause, ms |
|---|---|---|
| `kill` | A coordinator is killed | 221, 399, 245 |
| `freeze` | One is frozen | 101, 82, 85 |
| `upgrade` | Each is drained and restarted in turn | 78, 59, 68 |

## Damaged files

These last ran with 0.7.0, on 32 busy AMD EPYC cores.

| Check | Result |
|---|---|
| `moehub chaos --only flip-bit,truncate-file --users 100`, 200 faults in 4 runs | Each healed unaided, and none of 17,526 streams failed |
| `moehub chaos --only overwrite-file --users 100`, 50 faults | Each healed unaided, and none of 3,521 streams failed |
