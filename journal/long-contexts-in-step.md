# One long context beside short streams

## The problem

In 0.13.1, seven workers in step served 28 short streams beside one long request. With 32,000 tokens, the others' first tokens took nine times as long, and their p99 gap was 3.8 times the healthy median while the
long one was answered. With 128,000 it was 5.7, with a pause of 33, and no first token came in 150 s. The aims were 3 for first tokens, p99 gaps of 2 and 2.5, and no pause over 5.

The model has `scale`'s shapes with 8 layers and 16 experts, and each worker has one core of a Zen 5. The host was shared: healthy medians ranged from 14 to 22 ms, and a healthy p99 from 1.2 to 3.7 times that.
Each figure is one run. *Script* runs used a throwaway client, with the nodes' folders in memory. The others are `bench/long_contexts.py`.

## First tokens

I expected short prompts to wait behind the long one's pieces. They never did: ranks already let them pass. They waited for **admission**. The pace was out of reach, so the group admitted only `planned_streams`,
and the long prompt held one of the 28 places. Each short request then waited for another stream to end. Planning for 29 streams made the delay vanish, which proved it.

A few long prompts now do not count while they are read. In script runs the median first token went from 899 ms to 54, against 49 to 58 without the long prompt.
Once it decodes it is a 29th stream and counts, so in a full group short requests may wait again, in one run for 3.2 s.

## Slices

A long prompt got 128 rows a round beside 28 streams, thinned by its position but not by the team's size. It now gets what adds half to a layer, by measured costs. That also counts that a crew skips the last layer's attention.

| 12,000 tokens, script, in turn | Read in, s | Others' median gap | Their p99 |
|---|---|---|---|
| Slices by time, for a crew of all seven | 9.6; 7.9 | 1.4; 1.5 | 2.2; 2.1 |
| **And a crew that is only as large as the slice needs** | 7.4; 6.0 | 1.7; 1.4 | 2.6; 2.1 |

The second also counts the busy round trip instead of the idle one, which gives more rows. In a trace of the first kind of crew, 26 rows made a round of 17 ms take 25. Messages took 4.5 ms of that round, and all attention 1.6.

| 32,000 tokens | Read in, s | While it is read: median, p99, longest, first token | While it is answered |
|---|---|---|---|
| Before both changes | 19.0 | 2.0, 2.5, 3.4, 1.8 | 1.1, 2.0, 4.2, 1.6 |
| With a crew of all seven | 23.5 | 1.4, 1.7, 2.4, 1.4 | 1.2, 1.7, 2.5, 1.3 |
| **Now** | 21.1 | 1.6, 2.4, 3.1, 1.1 | 1.0, 1.3, 2.8, 1.1 |

Those are the worst periods of 4 s, on ten cores. The price is the long prompt's time: a tenth more here, and two thirds more in a script run with the crew of seven.
Prompts of up to 2,048 tokens are planned as before, so the real-size benchmark does not meet either change.

## What is left

**128,000 tokens were timed only in part,** since no quiet spell lasted the 90 s or so that they need. All but the end was cached first, and the short streams then ran beside the rest, in script runs.

| The last | Read in, s | Median, p99, longest | While it is answered |
|---|---|---|---|
| 12,000 | 12.7 | 1.6, 2.7, 4.6 | 1.2, 1.9, 3.3 |
| 8,000 | 8.1 | 1.4, 2.7, 4.3 | 1.4, 1.8, 3.6 |

So the p99 misses 2.5. A round with a short prompt as well as the slice takes over twice a bare one, and about one round in twenty has one. The last 2,048 rows count as a short prompt, which recruits a full crew,
and the second run's worst rounds were there.

- **The pause comes with the request.** Parsing 128,000 token ids takes 50 ms on a side thread, and no lane works for more than about 15. With three coordinators and the client on one core, pauses reached 7.3.
- **An aide that leaves for a prompt of its own cannot return during that piece.** It releases its copy with the piece's stamp, and the cache table then refuses that stamp. On real processes that was 22 to 41 refusals in a run of some 500 slices.
  In the unit cluster, with a short prompt in every round, crews had about three runners of six. Keeping the copy until the lead's dismissal would cure it. That was not built.
- **This model flatters.** Its only full layer is the last. With 16 layers and the crew of seven, positions from 48,000 on gave a median of 1.8 and a p99 of 2.6.

## Not built: a decoding row's attention shared by KV heads

The 3.8 did not come back on a quiet host. About 4 showed twice: with the nodes' folders on a busy disk, and while a trace was being written on the coordinators' core. Neither cause was proved.
One row at 32,000 positions is lost in the noise, and at 128,000 it adds 3 to 5 ms to a round. This model also has only one KV head.
