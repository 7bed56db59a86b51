# Keeping the busy copies busy

*Superseded in 0.7.0, which removed convoys together with `one_busy_copy`.*

## The problem

With [one busy copy](one-busy-copy.md), `medium` made 11,700 to 12,400 tokens/s where the same five teams made 18,300 with no cluster
round them. A trace of every pass and arrival showed two losses.

- Between two passes a team waited for its lane, which had to send one convoy and make the next ready.
- A short convoy waited 1.3 ms for company at every span. None can come after the first span, and nothing overtakes it.

## Options

Figures are total tokens/s with the full-length load on 32 virtual cores with AVX-512. The variants of a row took turns every 500 ms in one run of 24
to 60 s. Prompts arrive at random, so differences under 5% mean little. Commit 7ba219f has the variants.

| Change | Without; with | Kept |
|---|---|---|
| A whole convoy lines up behind the running pass | 12,540; 13,620. Again: 12,460; 13,740 | yes |
| Convoys form only at the first span, and wait longer there | 13,180; 14,230. Again: 13,740; 13,930 | yes |
| 7 convoys instead of 6 | 13,930; 12,670 | no |
| 5 and 4 convoys instead of 6 | 15,370; 14,430 and 14,670. Again: 13,260; 13,630 and 13,150 | no |
| Prompts in pieces of 16, about 48 rows a pass instead of 128 | 13,310; 13,080, with first tokens a quarter later | no |
| Forwarding a turn before mirroring | 12,780; 12,590, though steps arrived 0.1 ms sooner | no |
| Threads spin for 3 ms | 12,350; 11,180 | no |
| That, with all lanes kept off the teams' cores | 12,350; 13,120. Again: 12,590; 12,920 | no: 25 cores spin for a few percent |
| Six threads a team, in two pairs of separate runs | 12,880; 13,370 | no |

Without a cluster, where variants agree within 1%, two more changes were kept. Each thread now plans the experts itself instead of reading one
thread's plan: with the [faster kernels](short-rows.md), 4%. Outputs are added up on the way into the next layer, which saves a round: 0% in one
run and 5% in another.

## Wrong guesses

- **Lining up had been tried and set aside** as "within 4%". That day the host's memory gave about 190 GB/s and was the limit; this time it gave 290.
- **Evening out the prompts looked like a gain of a third**, because a lap takes as long as the slowest convoy, and 128 prompt rows add 2 ms to a pass
  of 3. But a second limit is as near: a team's speed wanders by 25% for tens of milliseconds, and the slowest team sets the pace.
  Cores that were reading memory got either 8 or 15 GB/s. Round trips between cores showed them scattered over about a dozen of the host's caches, and
  moving.
- **Translating addresses looked like the reason that arithmetic and memory do not overlap.** A plain loop overlapped them almost fully, and touching
  pages early changed nothing. The teams without a cluster already read about 250 of the 290 GB/s.
- Always sending a finished convoy before starting the next took two turns of the lane. In a simulated flood of prompts the queue then grew so fast that
  the standby began to run them. An idle team now gets its pass in the same turn.

## What is left

Teams compute about three quarters of the time. Fewer convoys read fewer bytes and leave more cores idle, and the two cancel.
[Earlier trials](earlier-trials.md#against-llamacpp) has the result.
