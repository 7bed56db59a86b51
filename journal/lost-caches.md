# Lost caches

## The problem

0.6.0 kept each cache in two workers' memory. In a design study, killing two holders of a span at 1,000 streams paused a third of
them for up to 21 s, and restarting every worker paused them for up to 26 s. With 16,000-token contexts it was 60 s, and a third of the readers
got `stalled`. Replays ran four at a time, from position 0, through every span.

## Options

These are longest pauses from `bench/faults.py`, on 32 virtual AMD EPYC cores with AVX2, where 1,000 streams take all of the machine.
The last row is three runs and every other figure one. Restarted workers are dead for 0.5 s of the pause.

| What outlives two holders | Settings | Two holders killed | All restarted | The same, 150 streams of 16,000 tokens |
|---|---|---|---|---|
| Nothing: replay on every thread, cheapest first | `cache_copies=2`, `checkpoint_disk_mib=0` | 12 s or more | No result in the time allowed | |
| Checkpoints | `cache_copies=2` | 3 s or more | | |
| A third copy | `checkpoint_disk_mib=0` | 88 ms | | 28 s or more |
| **Both** | The defaults | 80 to 82 ms | 2.0 to 2.2 s | 1.8 s, in one run |

"Or more" means that a stream was still paused when the run ended. Checkpoints do little for two dead holders, since they lie on the
disks of the machines that died. A third copy does nothing for a restart of all. So both are on.

Computing only the lost span was not built. It needs that span's input for every position, which no surviving cache holds, so it
would be one more copy to keep. Nor was a copy on a machine without the weights: it must be fetched before a step can run, whereas a third holder can
take over at once. The price is that a span with only two holders has no third copy.

### At the size of `full`

This is arithmetic, not measurement. 400 streams at 2,000 positions on 15 workers have 20 GB of rows, and a row takes 5.3 G multiply-adds.

| | Costs while healthy | After the loss |
|---|---|---|
| Replay | Nothing | Two minutes at the planner's peak rate for 120 cores, which prompts are far from reaching |
| A third copy | 1.3 GB of each worker's memory, given up when a stream needs it; 25 KB a token on the wire | A few rows again |
| Checkpoints | 1.3 GB of each worker's disk; 25 KB a token written | Reading that, and 64 rows a stream: 3% of the replay |

Both cost less there, in proportion, than for `fernhollow`, and save more.

## How often to write

| Checkpoints | Their thread's share of the cluster's processor time | All restarted |
|---|---|---|
| A file for every 512 positions | Not measured | 4.0 and 4.3 s, on a crowded machine |
| A file for every 128 | 5.3% | |
| **Every 128, overwriting the last file until it has 512** | 3.6% | 2.0 to 2.2 s, on a quiet one |

The shares are single runs on a crowded machine. I had estimated 1% for the second row: creating a file on that ext4 took about 400 us, several times
my guess. Overwriting has a risk. If some spans have written a checkpoint and others not, the stream goes back to the last multiple of 512.
Heavy models keep a file for every 128, since their rows are dear to compute. Light ones ended at 256, because copying the rows out falls on the lane, which sets their pace. Restarting all workers then paused streams for 3.0 s. Against two copies and no checkpoints, eight pairs on the machine with AVX2 gave 0.995 of the rate (0.969 to 1.020).

After lanes began to [keep more decoding](one-engine.md#who-computes), six pairs gave 0.90 (0.86 to 0.96), and twelve more on another such machine 0.97 (0.90 to 1.05): 0.947 together, just past the 5% that was allowed.
Five pairs each put the third copy at 0.99 and the checkpoints at 0.97, both within the noise. My guess is that a fuller lane feels their copying more. Not tried: sending the third copy
in larger blocks, and giving the checkpoints' thread back the niceness of 10 that it lost along with the compute threads.

## Workers do not return at once

With real processes and long contexts, 71 streams ran again within 2.8 s and one took 6.1 s. I did not trace that stream, but reading the code gave a
cause, which a unit test now covers. A hub went on as soon as every span had one holder, so a worker that started a moment later was never asked
for its checkpoints, and was even told to erase them. Now a long replay waits 200 ms after each return, a replay under way asks again when a worker
returns, and an absent worker is released only when the stream ends.

## Real machines

Checkpoints are not synced, so a power cut loses the recent ones. When 16 machines of 8 cores lost power under 400 streams, nearly every stream was
replayed, and the last ran 2.9, 3.1 and 3.2 s after the restart. 0.6.0 took 18.5 s there. Syncing was not tried. For `full` it is the kernel's
own write-back, usually within half a minute, that bounds what a power cut costs.

On 256 machines, with 8,640 users in 16 groups, five were cut off for good: a coordinator and four workers, two of which held the same span.

| | 0.6.0, one run | Two runs |
|---|---|---|
| Longest pause | 12.1 s | 0.76 and 0.83 s |
| In the group that lost two holders | 12.1 s | 0.29 and 0.26 s |
| Tokens/s for each of 480 serving cores, before the loss | 798 | 1,050 and 1,045 |
| Longest pause before the loss | 0.14 s | 0.45 and 0.22 s |
| The groups' p99 gaps | 45 to 55 ms | 42 to 83 ms |

No stream failed. The longest pause is now that of the lost coordinator's readers. The last two rows are worse, and I did not find out why; the
median machine was 87% busy.
