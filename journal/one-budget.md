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
