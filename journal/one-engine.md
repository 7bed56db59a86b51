# One engine, with the batch as its unit

## The problem

By a design study's figures, 16 machines of 8 cores served no more streams than one of 32. A worker's lane was full while it used 1.3 cores, and more lanes made more packets.
Each step was encoded, sent to two runners and mirrored alone. Five schedulers were woven through the runner. fe58ff4 is the last commit with the standby, the side thread,
`one_busy_copy` and convoys.

## The design (12e202b)

Streams that share a route travel as one message. Mirrors get rows in blocks, and nobody holds a copy of a step: the hub notices a late batch, asks its runners, and
sends the streams to a mirror, which computes the few missing rows again. A pure function chooses each pass, and one executor runs it.

On 16 machines that worked at once: 141,000 tokens/s against 71,000. **On one machine it made 0.78 times the old rate,** with a quarter of the cores idle. The rest of this entry is mostly about that.

Figures are total tokens/s from single runs of 3 s, at 400 streams on 32 virtual AMD EPYC cores with AVX-512. Only neighbouring runs compare, and 0.6.0 itself made 74,000 to 88,000 among them.
ba42f7a has every variant behind a switch.

## Who computes

The guess was that a lane should only move messages. But a hop then costs four wake-ups, and a woken virtual core has cold caches: compute threads spent 156 us a token waiting to run, beside 191 running.

| 15 workers of 2 threads | Tokens/s |
|---|---|
| The lane hands over every pass | 43,900 |
| The same, with each thread pinned | 60,300 |
| The lane computes, nothing pinned | 46,800 to 58,300 |
| The lane computes on a core of its own | 66,200 to 77,000 |
| And batches stay apart, twice as many | 86,800 |
| And only a backlog of 400 us is handed over | 89,000 |
| The last but one, with nothing pinned | 62,700 |
| Threads spin for 300 us before they sleep | 79,500, against 87,800 |
| A core for the second thread too | 88,200, against 87,800 |

So `up` gives each lane a core again, as 0.6.0 did. It had been taken out as a help only to a shared host, which it is: on separate machines a lane has its core anyway. Without it the comparison
would be of a pinned old engine with an unpinned new one. A lane computes in slices of 200 us, so it needs no lock and still answers checks. Slices of 100 and 300 us were alike.

| 4 workers of 7 threads | Tokens/s |
|---|---|
| The lane computes too, and batches are split among threads | 82,300 |
| The same, with spinning; and with every thread pinned | 83,800; 85,700 |
| The lane only deals out whole batches, half as many again | 92,800 to 98,700 |
| That, with spinning | 93,100, against 92,800 |

A split batch waits for its slowest part. Hence the rule that a lane computes only among one or two threads.

A pass that is handed over reads the weights into another core's cache, and the lane hardly gains. These are means of nine runs on 32 cores with AVX2, where 0.6.0 made 38,900 tokens/s with a p99 gap of 15.0 ms:

| Least backlog that is handed over | Tokens/s | p99 gap |
|---|---|---|
| **1 ms** | 43,200 | 13.7 ms |
| 1.6 ms | 40,600 | 13.6 ms |
| 2.4 ms | 40,900 | 13.3 ms |

Three earlier runs had made 1.6 ms look a sixth faster than 1 ms, which was noise. 400 us made about the rate of 1 ms, but the threads spent a fifth to a half more time on each token, which prompts then lacked.

## How many batches

Doubling the batches first changed nothing (68,000 and 67,700). A runner merged whatever was waiting into one pass, the merged batches left together, and soon they were one convoy again. With one batch a pass,
24, 36 and 48 batches in flight made 80,200, 93,700 and 104,800. Smaller batches read more weights for each row, but at 400 streams the time of a round decides the rate. Under load a batch grows to 48 streams.

## A clock for crowds

Streams that run as fast as they can fill the narrowest place. On real machines that was the coordinators' network, after the point where gaps are smoothed.

| 16 machines | Tokens/s | Streams held | p99 gap |
|---|---|---|---|
| 0.6.0 | 71,000 | 1,530 | 30 ms |
| 3,600 users, no clock | 137,000 | 3,410 | 47 ms |
| 3,600 users, a clock at 32 tokens/s | 112,000 | 3,500 | 37 ms |
| 5,200 users, admitted while a step takes 70% of the beat; 85% | 120,000; 142,000 | 4,150; 4,980 | 59; 61 ms |

A clock at all loads would slow 400 streams for nothing, so it starts past `planned_streams`, and tightens as steps slow down.

Admission alone did not keep the beat on one machine: a thread takes prompts whenever its own worker is idle, whatever that costs its neighbours. So hubs also send fewer pieces while steps are late.
With that, three times too many users got a p99 gap of 47 ms if steps might take 3/4 of the beat (3,414 streams, 103,200 tokens/s), and 37 ms at 5/8 (3,138 and 100,000).

A wrong measurement: 3,300 users who start within 10 s held only 1,950 streams. The load generator's first requests have four times the usual prompt for each token, and those minutes were all that the run saw.

## Prompts of a heavy model

With one piece at a time on the whole team, `medium` on real machines used 3.9 of 8 cores, and its first tokens waited 13 s where 0.6.0's took 0.27. Further pieces now take one thread each: 0.16 s, and 18,000 tokens/s against 16,000.

## What did not move

- **The rate at 400 streams on one machine.** Runs beside 0.6.0 during this work gave 0.9 to 1.3 times its rate, and five final pairs 0.98. A machine with AVX2, where arithmetic weighs more, gave 1.16. The busiest lane is still full. Handing a backlog to another thread hardly relieves it:
  with `threads = 1` a lane spent 149 us a token and made 88,900 tokens/s, against 152 us and 86,400. My untested guess is that caches and weights then cross between the host's chiplets.
  Not built: a second lane for mirror traffic, worth about a tenth of a lane by the profile, and threads that each take a turn as the lane.
- **The gap without smoothing.** Its p99 is about 2.4 times the median, and was nearly so with the store in memory (10.9 ms against 12.4), so fsync is not the cause. In a trace of the slowest 2% of batches, queue, arithmetic
  and wire were each two to four times their medians. No one stage is to blame.
- **`per-layer`** is bound by the hub lanes, which got no cheaper. Dropping its third copy and no longer sharing small experts among threads brought a worker from 816 us a token to 415, against 0.6.0's 590.

[The roofline](roofline.md) says what is left.

## The first full comparison

At f09247d, before lanes kept a backlog of 1 ms, these were the ratios to 0.6.0 on one machine of 32 cores:

| | Tokens/s, AVX-512; AVX2 | p99 gap, AVX-512; AVX2 |
|---|---|---|
| Default | 0.98; 1.16 | 0.90; 0.88 |
| Without smoothing | 0.89; 0.98 | 0.93; 1.05 |
| 4 workers of 7 threads | 1.18; 1.21 | 0.86; 0.81 |

The machine with AVX-512 then made 81,000 to 122,000 tokens/s and held 2,825 streams against 0.6.0's 1,792; three hours later its host gave both builds half of that rate.
On 16 machines a window 25 s after the first of 3,600 users had a p99 gap of 46 ms, since first prompts were still queued. It was moved to 45 s for both builds after seeing that, and has stayed there.
