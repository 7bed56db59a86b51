# From one group to many machines

## The plan, and what could be had

The plan was 16, 64, 256 and 1,000 machines. Five requests for 8 to 17 were refused before one for 16 succeeded. A request for 48
more gave 31, and one for 209 was refused; a last one for 81 gave 69. So the sizes are 16, 47 and 113. The figures are in docs/scaling.md.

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
