# One budget for a group

## The problem

In 0.9.0, on 8 cores, three times the load took running streams' p99 gap from 16 to 139 ms, and eight long prompts took it from 43 to 254. Each coordinator admitted `planned_streams` by
itself, and each hub paced and braked only above its own part of that. So three times the planned load ran with no rule at all. Five rules in three places each read the step time in their own way.

## The design

Hubs and coordinators tell each other their load every 40 ms, and one pure function turns the group's step time into four amounts: flex streams, prompt rows, a clock's period and streams.
[The manual](../docs/internals/scheduling.md) has the order in which they give way. Each moves by a part of its error in each period, since a stream's cost differs a hundredfold with the model, the layout and the context.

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

Crowds [no longer run to it](#a-crowd-without-a-clock). These are single runs of `bench/crowds.py` on 16 shared cores of an AMD Zen 5, with 300 planned streams and 3,600 users. With no pace kept and a third of those users, the cluster made 34,200 tokens/s at a p99 gap of 67 ms.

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
- **Short prompts seemed to wait.** On 32 cores the p99 first token beside eight long prompts was 6.2 s, so a piece may now be passed 32 times instead of four, and a backlog gets two thirds of a busy thread.
  But the figure was the script's fault. It measured from second 8, while the users' first prompts last until second 12, and gave 5.6 s with no long prompt at all.
- **A deadlock.** Flex paused while any person was admitted, also one that waited for the cache room that the paused stream held. The simulator found it in one seed of 5,000. Only people who are being computed count now.
- **A hub's last report stood for ever,** with a piece in it, so flex never went on. Nine seeds of 2,800 showed that.
- **Flex filled a nearly idle group.** Beside 20 people it made 27,900 tokens/s, but their p99 gap went from 3 to 48 ms, and their first token from 30 to 116. Past two flex streams for each person it may now only double the step.
  My first rule applied at every load, and in the fluid model of `budget_test.cc` it shut flex out for good after one stale measurement.

## A crowd without a clock

The first policy kept a crowd out only once a step passed 1.1 times its target, with the clock at its slowest. On 32 quiet cores of a Zen 3, ten times the capacity gave a p99 gap of 51 ms and 85% of the peak.
A trace of the budget and of each token's way showed three causes.

- **Admission ran to the cliff.** Under a clock a step stays short until the workers are full, so it always seemed that more streams fitted. In the end prompts had 150 rows among 1,550 streams, and nothing was left to give way.
- **The tail differs by host.** The p99 gap at the hub was 2.2 to 2.6 times the mean on a busy one, where the constants assumed 1.8.
- **Smoothing cannot hide a late writer.** API lanes wrote 1% of the tokens 8 to 17 ms after they were due. In a profile on 16 cores a lane waited for a core for a third of the time. My guess, that refusals made it walk some long list, was wrong. Only a shorter mean leaves room for that.

Each row is one run at ten times the capacity on that Zen 3, with answers unchecked. The peak is that of the same box and hour. The first two ran while its host took 3 to 7% of the time.

| Policy | Median gap, ms | p99 at the hub | p99 at the first users; the crowd | Of the peak |
|---|---|---|---|---|
| The first | 27.4 | 63 | 47; 53 | 107% |
| A clock of 22.5 ms, and no margin | 23.9 | 54 | 39; 46 | 104% |
| Admission to 95% of the target, and haste for 1% of late gaps | 21.4 | 40 | 34; 39 | 77% |
| **The same with no clock** | 16.3 | 39 | 29; 37 | 86% |

With early admission the clock swung between 16 and 23 ms and left workers idle. Streams that run freely never do, so a crowd now has no clock, and the step has one target. The last row had gap to spare, so 0.11.0 let 1.5% be late, and raised a test's bound to suit.
It is 1% again: a closed loop fills the workers at any step time, so the rate hardly depends on it. That change was not measured by itself.

The last two rows understate their rate. Answers were then uniform in length, so a slow crowd had finished few of them, and asked for fewer prompts for each token than a quick one. They are now exponential.
Refusals also cost: on one machine their generator takes a core more.

Late gaps are counted at the hubs. Counting them where tokens are written would see more, but gateways would have to report to every group, and on machines of their own fewer steps would not make them quicker. It was not built.

The price is fewer streams at once, each of them quicker.

## Ranks inside a runner

Pieces were ranked only while they waited for a pass, so a person's piece still queued behind the flex passes that had begun. A pass of a lower rank now needs no free place, and goes ahead after the present layer.
I had set that aside as noise, having measured it on a crowded host. Beside 40 people on the Zen 3, whose first tokens alone took 62 ms, it took them from 169 to 112 ms under a flood. Flex made 25,800 tokens/s instead of 28,900. That is one pair.

Flex steps in batches of their own, behind people's pieces, would gain more. They would need a second measure to bound them, and were not built.

## Tracing 0.11.0's misses

Marks at the hubs timed each request's way to its first token, beside the budget of each period. Figures are from the 32 cores of the Zen 3, one run each, unless they say otherwise.

| Miss | Guess | Cause | Before | After |
|---|---|---|---|---|
| People's p99 first token beside flex | Flex pieces that have been passed too often | [A rest that did not end](bugs/a-rest-holds-prompts-for-a-second.md), which both traces of such runs showed | 668 ms | 340 ms |
| The crowd's p99 gap at ten times the capacity | Refusals come in waves, and each is parsed | The load generator woke each of 14,000 refused users ten times a second, on the threads that time the tokens. The first users' generator, with the same service, saw 33 and 31 ms | 41.7 ms | 33.5 ms |
| 86% of the peak at three times | Haste admits too few | None found. The same build made 99% in a second run, and 85% at ten times instead of 93%. Each figure compares two fresh clusters, and those [differ by 15%](small-model-first-token.md) | | |

So the second row is a fault of the measurement, and no client is served better for its fix.

## How much flex may slow people

A first token takes about as many steps under a flood as without one. Beside 400 people, 1.35 flex streams for each took the step from 8.8 to 19.1 ms, and the median first token to 1.9 times its usual time.
So flex may only double the step as soon as it outnumbers the people, and not from two for each.

Beside a few people, it may still take the step to a third of the target. These are single runs on 16 shared cores of a Zen 5, where 20 people alone had median first tokens of 28 and 41 ms.

| Flex may take a step to | Beside 20 people: their first token, ms | Flex tokens/s | Beside one: first token, ms | Flex tokens/s |
|---|---|---|---|---|
| **Twice its time, or a third of the target** | 65; 83 in another run | 20,000; 13,700 | 62 | 25,700 |
| Twice, or a quarter | 55 | 21,100 | | |
| [Only twice](one-budget-doubling-only.patch) | 45 | 19,700 | 50 | 8,900 |

The last row keeps first tokens within twice their time, but one person then costs a batch two thirds of its rate, to save 12 ms. In the fluid model of `budget_test.cc` it gives flex only 44% of the idle capacity,
and a quarter fails that test too. So a nearly idle group's first tokens may take two to three times as long.

## Results

These are two runs of `bench/crowds.py --warmup 25 --seconds 15` on the Zen 3. The first had timing marks, unchecked answers and the doubling only from two flex streams for each person.
The second is of b6f87325: no stream failed, each kept 25 tokens/s, and the checked answers were right.

| Load | Aim | First run | Second run |
|---|---|---|---|
| 400 users: tokens/s; first token, p50 and p99, ms | | 44,500; 94, 287 | 35,700; 124, 202 |
| The peak, tokens/s | | 50,400 | 43,600 |
| Three times the capacity: of the peak; p99 gap, ms | 90%; 40 | 94%; 27.5 | 96%; 28.3 |
| Ten times | 90%; 40 | 92%; 33.5 | 108%; 35.8 |
| Eight long prompts: of their idle time; p99 gap, ms | 4; 40 | | 2.9; 18.8 |
| A flex flood: of people's usual first token, p50 and p99; their p99 gap, ms | 2; 40 | 1.9, 1.2; 26.5 | 1.4, 1.6; 24.6 |
| Its tokens/s; those that were idle | Half | 27,200; 5,900 | 24,900; 7,900 |

## Results of 0.11.0

This is one run of `bench/crowds.py build/moehub --warmup 35 --seconds 10`, on 32 quiet cores of an AMD Zen 3 with AVX2. No stream failed, and the checked answers were right.
Every person's stream kept 25 tokens/s, except at the peak. **Bold** figures miss the aims, which are a p99 gap of 40 ms and 90% of the peak.

| Load | Tokens/s in all | p99 gap of the first users; of the others, ms | First users' first token, p50 and p99, ms | Besides |
|---|---|---|---|---|
| 400 users | 45,500 | 13.7 | 118, 340 | |
| The peak: 1,819 users, no pace kept | 54,600 | 54; 55 | 432, 1,777 | |
| Three times that | **46,900, or 86%** | 27.8; 30.6 | | 824 streams ran |
| Ten times | 50,700, or 93% | 32.8; **43.5** | | 860 ran |
| Eight prompts of 30,000 tokens | 42,200 | 18.2 | 199, 504 | They took 2.7 times their idle time, and the last 3.0 |
| 9,095 flex users | 54,100 | 32.1; 30.6 | 203, 968 | Flex made 29,000 tokens/s, with no refusal |
| 40 users | 23,800 | 2.4 | 55, 82 | |
| Those and 8,500 flex users, after 15 s | 49,500 | 10.4; 11.5 | 90, 198 | Flex made 43,800, with no refusal |

The first users and the crowd get the same service from different generators, so the 11 ms between them at ten times probably arise in the one with 17,790 users. That was not traced, and by then the first users had only 21 streams.
Nor is it known why three times made less than ten. Under flex the median first token stays within twice its usual time, but the p99 does not.

`bench/beside_a_batch.py` ran Granite on 16 cores of a Zen 5, with four workers and 200 requests in the batch. Over four questions a person's median gap was 9.3 to 9.9 ms alone, and 10.9 to 13.8 beside the batch.
First tokens took 40 to 60 ms, and then 64 to 81. In 0.9.0 such a person fell to a tenth of the pace.

[Real machines](budget-on-many-machines.md) have an entry of their own. Their statuses showed 420 to 760 streams admitted in groups where about 260 were answering: long prompts did not count against the budget, however many. Now only 16 do not. The table above is from before that.

## The rules in 0.14.0

### As steps slow down

The **beat** is one token's time at `kept_tokens_per_s`, 31 ms by default. A step's **target** is 68% of it. While over 1% of the gaps at the hubs
exceed 1.25 beats, **haste** cuts the target and the clock by up to 40%, so uneven hosts get fewer streams. These give way, in this order:

| What | How |
|---|---|
| Flex work | At the target, or while people are kept out, fewer flex streams decode, down to none. Where they outnumber the people, that begins at twice the step without them, or a third of the target if that is more |
| New streams | `planned_streams` in the whole group are always admitted, and so is every resumed stream. Long prompts do not count while they are read, up to 16 or an eighth of the plan. More are admitted only while a step takes under 95% of the target. For more streams at a slower pace, lower `kept_tokens_per_s` |
| Prompts | From the target on, fewer of their rows are on their way. **Long** ones, with over 2,048 tokens that are not cached, go last, but keep a quarter of the rows |
| Streams' speed | If short prompts wait while under 1.25 times `planned_streams` decode, all streams run to a clock, which slows down to 85% of the beat |

Where the hardware cannot reach the pace, the group admits `planned_streams`. Prompts may then lengthen a step by 40%, or
double it if many wait, and flex work by an eighth. To learn what a step takes without them, the group holds them back for a
few steps about every 8 s. Short prompts wait for that only while more than eight are in line. A step that is mostly spent on the wire does not count as slow. With [large experts](../docs/internals/round.md), runners add a fixed number of prompt rows to each round instead.

`kept_tokens_per_s = 0` turns all of this off: each coordinator admits `max_running_streams`, and flex streams fill the
group up to `planned_streams`.

### How it works

Every 40 ms each hub tells its coordinator its streams, its prompts' rows and its step time, and the coordinators tell each other. Each then applies the
pure functions of `src/coordinator/admitting/budget.h` to the whole group's load, and gives its admission and its hubs their part. An idle group sends nothing.
Requests that reach several coordinators within one such period can pass the budget by a few streams.

### Measurements

| Script in `bench/` | Measures |
|---|---|
| `crowds.py` | Running streams beside a crowd, long prompts and a flood of flex requests |
| `long_contexts.py` | Short streams in step beside one long context |
| `beside_a_batch.py` | One person beside `moehub batch` |
| `many_machines.py` | Overloaded groups on real machines, while some are lost |

[The journal](#results) has their results.

### The budget in the status

`moehub status` has a `Budget` line. `/status` has these under `budget`, for the whole group, unless `kept_tokens_per_s` is 0:

| Field | Metric, after `moehub_group_` | Meaning |
|---|---|---|
| `step_us`, `haste_percent` | `budget_step_seconds` | The step's time in the last quarter of a second, and the cut in its target |
| `clock_us` | `budget_clock_seconds` | The period that streams are held to, or 0 |
| `streams`, `queued`, `max_streams` | `budget_streams`, the last | People's requests that are admitted, that wait, and that may be admitted now |
| `max_prompt_rows` | `budget_prompt_rows` | That may be on their way, or null for any number |
| `max_flex_streams` | `budget_flex_streams` | That may decode |
| `flex_decoding`, `flex_paused` | `flex_decoding_streams`, `flex_paused_streams` | Flex streams that are past their prompt |
| `flex_queued` | `flex_queued_requests` | Flex requests that wait at coordinators. Those at a gateway are in its `vllm:num_requests_waiting` |
