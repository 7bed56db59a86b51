# `full` on uneven machines

## The problem

On 16 virtual machines `spans` made 0.95 of 0.6.0's rate at 400 streams, and a cold 1,000-token prompt took over 4 s. A log of every pass showed workers 70 to 99% busy,
with 12 to 23 rows a pass. They read 62 to 120 GB/s, yet each got 114 to 136 rows a second. Plain reading made 78 to 157 GB/s on the same machines.

Figures are tokens/s in all at 400 streams on one set of machines, a run of 8 to 15 s each. Its speed drifted by a tenth within minutes, so small differences mean nothing.
"Model" is a throwaway queueing simulation of 15 workers whose speeds spread by a quarter.

## Decoding

| Option | Measured | Model | Outcome |
|---|---|---|---|
| 0.6.0 | 392, 410, 401, 413 | | |
| Before | 371 | | |
| Threads take ever smaller pieces of matrices, not whole experts two ahead (13bc27b) | 451, 423, 452 | 444 | Kept |
| Pieces half as large | 422 beside 423 | | No gain |
| Streams shared by each runner's own pace (13bc27b) | 478; to the power 1.8, 494 | 492 | Kept, to the power 1.5 |
| Workers dealt to spans by preflight's speeds (e9203a7) | 445, 465 beside 438 | 525 to 537 | Kept. Speeds drift, so it gains less than modelled |
| A small group waits 60 or 100 ms | 475 beside 478; 434 beside 423 | 489 or less | No gain |
| Four groups rather than five | 501 beside 507 | 493 | No gain |
| Each runner picks the next one by its queue | | 492 | Not built |
| Seven threads, leaving a core to the network | 406 | | No gain |
| `mixed` in five stages; `per-layer` | 354, 356; 358 | | Slower |

I expected idle workers and broken groups to be the loss, but no way of gathering helped: 400 streams on 15 workers cannot make passes of over 27 rows. Hubs had judged
holders by their steps' time and moved a twelfth of the streams every 6 to 12 s. A runner's own pace needs no feedback, and all hubs agree on it at once.

Fetching 4 or 20 KB ahead instead of 8 changed nothing, and reading four places at once lost a quarter.

## Prompts

Any thread of the pool could lead a pass, and each had about 45 MB of scratch to touch first. Leaders now share one, which a trial pass brings in at loading. That pass also gives
the first pace, so even the first prompt takes the quickest holders. Cold prompts went from 5.4, 4.2 and 5.7 s to 2.5 to 4.0 on that set.

Sharing the steps between products among the threads (7f69c36) gained nothing over 16 machines, and was taken out. Spreading one prompt over a span's three holders should take about 2.4 s,
but they would have to exchange cache rows in every layer. It was not built.

On the set in the manual, 3 of 17 prompts took 4.5 to 6.9 s. In the log of the slowest, pieces moved to other holders and were computed twice. The likely cause is that a hub with no decoding
streams gives a runner up after two round trips of silence. It now waits at least 126 ms, which has not been tried on real machines.

## Why one stage varies

On one set, within an hour, it made 557, 399, 372, 398, 447, 598, 597 and 518, while `spans` stayed between 423 and 507. Four threads were as fast as eight (397 and 398), so arithmetic is not the limit.
Each layer waits for the slowest of 15 machines and their network, and one machine was seen to lose 15% of its time to its host. So the difference that I had put down to the set is a matter of minutes,
and two seconds of preflight cannot foresee it.

## The advice

Each worker judged by its own rates, and they split seven to eight. They now pool them. At 400 streams `spans` made 1.06, 0.82, 0.85 and 0.88 of one stage on that set, and 0.79 on the manual's.
It stays the advice, since one stage makes under half as much at 32 streams and takes 5 to 7.5 s for a lone prompt. The cost model also underrates one stage, by 42% on links that preflight
measured at 0.8 Gbit/s. A cluster that is always full loses a fifth by this choice.
