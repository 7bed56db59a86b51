# One budget for a group

## The problem

In 0.9.0, on 8 cores, three times the load took running streams' p99 gap from 16 to 139 ms, and eight long prompts took it from 43 to 254. Each coordinator admitted `planned_streams` by
itself, and each hub paced and braked only above its own part of that. So three times the planned load ran with no rule at all. Five rules in three places each read the step time in their own way.

## The design

Hubs and coordinators tell each other their load every 40 ms, and one pure function turns the group's step time into four amounts: flex streams, prompt rows, a clock's period and streams.
[The manual](../docs/scheduling.md) has the order in which they give way. Each moves by a part of its error in each period, since a stream's cost differs a hundredfold with the model, the layout and the context.

| Question | Chosen | Set aside, and not built |
|---|---|---|
| Who decides | Every coordinator, from the budget of the first that it hears | An elected scheduler, whose death would need a rule of its own |
| The measure | Step time | The cost model, which knows nothing of a crowded host. Busy time, since a closed loop fills the workers at any load |
| The unit for prompts | Rows on their way, on average. A late piece of a long prompt stays away longer, so it costs what it takes | Rows a second, which need a price for each context |
| Hardware that cannot reach the pace | Measure the step without prompts, and let them add 40% | Never brake below `planned_streams`, which was the problem |
| Flex that must yield | Pause between two steps, and keep the cache | A slow clock: a token each 5 s for 200 streams is more than a small machine has spare |
| Where flex waits | On its API lane, which sends 64 at a time again | At a coordinator, where erasures rely on no request being older than `queue_timeout_s`. Saved, where a flood would fill three disks |
| A key's line | Each lane's first request waits at the counter, which keeps slots for the best turn | A line on each lane alone, where `priority` would depend on the connection |

## The clock

These are single runs of `bench/crowds.py` on 16 shared cores of an AMD Zen 5, with 300 planned streams and 3,600 users. With no pace kept and a third of those users, the cluster made 34,200 tokens/s at a p99 gap of 67 ms.

| Clock | Target for a step, ms | Tokens/s | p99 gap of the first users, ms |
|---|---|---|---|
| 31 ms, as before: a route's waiting streams leave together | 19.5 | 24,000, and 27,000 at the end | 38 |
| 31 ms, batches spread evenly over the period | 19.5 | 27,600 | 42 |
| The same | 23.4 | 31,200 | 39 |
| None, with admission and the brake alone | 23.4 | 33,000 | 41 |
| **26.6 ms, spread evenly** | 21.9 | 32,200 | 35 |

The first row was measured 5 s earlier than the others, while streams were still being let in, so these runs do not show what spreading gains by itself. A clock at exactly the kept pace leaves
no room, since smoothing stretches a gap by an eighth. With ten times the capacity, a clock of 23 ms was no better than 26.6 (41.5 against 37.6), and a target of 20.3 ms instead of 21.3 gave 35.6 for a tenth of the rate, which may be noise.

## What went wrong

- **Prompts at a start.** Where steps alone miss the target, 40% for prompts protected 30 running streams while 150 waited, and `per-layer` took 15 s to start 200 users. Many prompts may now double the step. That was not measured again.
- **Short prompts still waited.** A piece could be passed four times at a runner, but one late in a long prompt costs about twenty early ones. On 32 cores the p99 first token beside eight long prompts was 6.2 s. It is now 32 times, and a backlog gets two thirds of a busy thread.
- **A deadlock.** Flex paused while any person was admitted, also one that waited for the cache room that the paused stream held. The simulator found it in one seed of 5,000. Only people who are being computed count now.
- **A hub's last report stood for ever,** with a piece in it, so flex never went on. Nine seeds of 2,800 showed that.
- **Flex filled a nearly idle group.** Beside 20 people it made 27,900 tokens/s, but their p99 gap went from 3 to 48 ms, and their first token from 30 to 116. Past two flex streams for each person it may now only double the step.
  My first rule applied at every load, and in the fluid model of `budget_test.cc` it shut flex out for good after one stale measurement.

## Results

Each is one run of `bench/crowds.py` for 10 s, and no stream failed. The figures are those of the users who ran before the load came.

On 32 cores of an AMD Zen 3 with AVX2, 400 users alone made 47,500 tokens/s, with a p99 gap of 13.6 ms. With no pace kept, 1,900 made 47,900. These builds were earlier than the last.

| Load | Target with no clock, ms | Tokens/s in all | p99 gap, ms | Besides |
|---|---|---|---|---|
| Three times the capacity | 21.9 | 47,000 | 35.6 | The crowd's own gap was 38.9 |
| Ten times | 21.9 | 45,600 | 41.2 | The crowd's was 57.6 |
| Ten times, measured 16 s later; answers not checked | 17.2 | 46,200 | 37.6 | The crowd's was 39.4. With a clock of 24 ms: 40,100 and 35.1 |
| Eight prompts of 30,000 tokens; answers not checked | 17.2 | | 21.2 | They took 2.6 times their idle time. With four passings, others' p99 first token was 5.5 s |
| Flex, while it still got 429 and came again | 21.9 | 44,700 | 52.7 | First tokens took 3.3 times as long |

The target is now 20.3 ms: at 17.2 the fluid model gave long prompts under a quarter of the time. That build ran only on 16 cores of a Zen 5 whose load average was about 50, where 250 users alone made 28,000 tokens/s, with first tokens of 78 ms.

| Load | p99 gap, ms | Median first token, ms | Besides |
|---|---|---|---|
| 5,250 flex users | 29.6 | 110 | Flex made 13,400 tokens/s, with no refusal |
| The same beside 20 people, whose first tokens alone take 30 ms | 9.5 | 81 | Flex made 13,300 |
| Eight long prompts | 33.5 | 151 | They took 1.6 times their idle time |
| Three times the capacity | 57.9 | | 22,500 tokens/s. The host's other work is the likely cause, but this was not run again |

That four passings caused the slow first tokens is likely but not shown: one pair on the busy host gave 8.9 s with four and 0.6 with 32, and another 0.62 and 0.43.
[Ranking a runner's jobs too](one-budget-ranked-jobs.patch) gave 0.50 and 0.42, which is within the noise, so it is left out.
