# One team for a layer

## The problem

A worker's share of a real layer took 8.4 ms on 15 threads and 7.1 on 30, and its attention and projections gained nothing at all. Norms, quantizing and sums
ran on one thread between the products. Helpers went to sleep after 0.1 ms, which is less than a round trip. The lane was one thread more than there were cores. And
every round waited for whichever thread the host had put off.

`layer_bench` times that share. The figures are from 32 virtual cores of an AMD Zen 3 with AVX2, or, where it says so, from 8 or 16 shared cores of a Zen 5. There
one build varied by 30% between runs, so variants took turns pass by pass within one process, and then equal ones agreed within about 1%.

## The design

[The manual](../docs/internals/kernels.md#threads) describes it. Old and new had the same kernels, in three alternating runs:

| ms a layer | Before | After | Attention, shared expert, routed experts in one run |
|---|---|---|---|
| 8 threads | 11.3 to 12.5 | 9.0 to 9.5 | 2.16, 1.90, 7.10 became 1.38, 1.58, 6.04 |
| 15 | 8.1 to 8.6 | 5.9 to 6.5 | 1.93, 1.47, 4.97 became 0.95, 1.03, 3.81 |
| 30 | 7.1 to 7.2 | 4.6 to 4.9 | 1.99, 1.41, 3.59 became 0.82, 0.81, 2.86 |
| 30, with 4-bit experts | 7.0 | 3.9 to 4.0 | |
| 15, each stopped for 3 ms a twentieth of the time | 11.5 to 11.8 | 7.3 to 7.7 | |

With two cores a worker, `scale` cut to three workers went from about 690 tokens/s to 1,035 in one run on the Zen 5. Shared row steps, dealing, polling and the computing lane
came together and were not timed apart.

| Choice | Instead of | Why |
|---|---|---|
| Deal a run of tasks to each thread, and steal halves | One counter, with shrinking tasks | A claim touches only the thread's own line, so a task can be one panel. The thread knows what it reads next |
| The lane helps with rounds in its idle time | The lane leads the jobs | It still answers between tasks, sending overlaps computing, and no actor changes. Helping in an actor's `poll()` was the first plan, but that comes before the write |
| A task computes in its own memory, and can be overtaken | Interrupting the thread, or letting both write | A signal cannot reach a stopped virtual core, and a late write would land in the next layer's buffers |
| Plain fork and join | A graph of tasks | A round starts in 1 to 2 us, and 15 threads are busy for 95% of it |
| Offer the core by `sched_yield` while polling | A setting | Nobody has to know whether cores are shared |

## What each smaller change gained

On the Zen 5, taking turns within one run.

| Change | Result | Kept |
|---|---|---|
| Private inputs and outputs, for overtaking | Within 2% on AVX-512. 10% faster on AVX2, whose kernel would otherwise rearrange the rows for each panel | yes |
| A product's last panel fetches the next task's | 7% on AVX-512, and 0 on AVX2 | yes |
| Fetching a task's output lines first; 4 to 32 tasks a thread; tasks four times as long | Within 2% | no |
| A large reply's sums are added by the team | The combine fell from about 0.09 ms to 0.04, in neighbouring runs | yes |
| Threads share one long context | 0.19 to 0.16 ms for a lone row's attention and projections at 32,000 positions, in two noisy pairs | yes |

Six workers of four threads on four cores lose little to polling: without it `medium` made 1.03 times the rate and `scale` 0.97. With no rounds at all they made 1.20 and 1.00.
A leader could give up rounds when its own core is crowded, but on a large machine one busy neighbour would then idle all the others.

## From 15 threads to 30

The aim was 1.5 times, and the result is 1.3. Threads that never wait for each other gain 1.5 to 1.6 on that machine, probably because its cores are partly hyperthreads. Of 4.0 ms on 30 threads,
0.45 are the ends of rounds, against 0.28 on 15: a panel with 16 rows takes 60 us on AVX2. Steps on rows take 0.2 ms on either, since they read lines that other cores
have written. Two things are untried, and should together be worth about 7%: letting an expert's second product begin when its own first has ended, and running the shared
expert's rounds beside the routed ones'.

With [faster products](longer-sums.md) the ratio was 1.26 to 1.41 for int8 and 1.22 to 1.31 for 4 bits, in three runs. A profile and a trial then showed why it will stay there:

| Share of the threads' time, int8 | 15 threads | 30 |
|---|---|---|
| Products | 79% | 69% |
| Staging rows, which each thread does for itself | 3.9% | 6.7% |
| Waiting and claiming | 6.5% | 13% |

| Taking turns in one run, ms a layer: int8; 4 bits | 15 threads | 30 |
|---|---|---|
| **12 tasks a thread, of at least 16 rows** | 4.50; 3.85 | 3.54; 3.04 |
| 32 tasks | 4.52; 3.88 | 3.52; 3.06 |
| 32 tasks, of at least 8 rows | 4.59; 4.02 | 3.62; 3.18 |
| 64 such tasks | 4.71; 4.16 | 3.61; 3.27 |
| 32 tasks, a thread keeping to one group of 20 rows, so that it stages less and reads more | 4.66; 3.83 | 3.97; 3.13 |

Smaller tasks lose as much as they save. Staging once for all would save about 0.2 ms and add six rounds. Dependencies for each expert were not built: dealt runs end all the experts at about
the same moment, so nothing could start early. Nor was the shared expert moved beside the routed ones, since in a cluster it fills the wait for them. Even with no waiting added, products
that gain 1.55 times and 0.3 ms of small rounds would only just make 1.5.

A leader that is put off still stops its team, because the job is on its stack. Jobs as coroutines, which the last thread of a round resumes, would end that.

## Neither memory nor hyperthreads

Bare loops ran beside the layer, three times on the Zen 3. A thread multiplies at either 204 or 102 G/s, so the 32 cores are 21 to 23 physical ones.

| Gain from 15 threads to 30 | |
|---|---|
| Multiplying in registers | 1.77 to 1.90 |
| Reading memory | 1.26 to 1.31 |
| Unshared products, from memory | 1.63 to 1.72 |
| The layer, which at 30 draws 39 to 46% of that reading | 1.14 to 1.26 |
| A layer with six times the rows, whose weights and caches come to 9% | 1.27 to 1.39 |

Unshared products feel both limits and still gain 1.6, so **the rest is lost in sharing, and is not mended.** The last line has rounds five times as long and loses most of it too. So the ends of rounds are
not the main cost; more likely it is what grows with the rows: staging by each thread, and rows that cross between the processor's dies. That was not measured.
The layer also took a fifth longer in these runs than in the earlier ones, on a host whose memory was slower. No earlier build ran beside it, but on the Zen 5 its products are within 1% of 0.11.0's.

## The small model

The Fernhollow run shares no arithmetic by rounds. Twelve variants took turns every 0.2 s in two runs of 45 s on the Zen 3, in which an unchanged control made 0.99 and 1.07.

| Variant | Rate |
|---|---|
| The lane hands decoding to threads after 0.3 ms of backlog instead of 1; after 0.1 | 0.98, 0.97; 0.96, 0.95 |
| The first, and threads poll after such jobs | 0.95, 0.95 |
| 30 batches instead of 48; 20 | 0.96, 0.98; 0.91, 0.92 |
| The lane takes no pieces of prompts; it joins batches of up to 14 rows | 1.00, 1.07; 0.97, 1.02 |

The first had gained 3% to 5% on the Zen 5, with fewer workers. Fetching a layer's first matrix, its page tables and its export lines ahead gained 1% together there.
Experts and attention are over half of a lane's time, and `Batch` itself about 2%.

## The small model's first token

With polling lanes, the Fernhollow run's median first token came about 1.5 times as late as 0.9.0's. Since the host's speed wandered, it is counted here in median gaps, of which 0.9.0
needed about 12. Each variant ran twice on the Zen 3.

| Variant | First token, in gaps | Tokens/s |
|---|---|---|
| Everything polls | 18.3, 18.4 | 35,300, 32,200 |
| Nothing polls | 14.2, 14.7 | 33,400, 28,500 |
| Both threads share each piece of a prompt | 19.7, 19.5 | 31,800, 35,500 |
| That, and hubs do not poll | 18.5, 18.9 | 33,000, 27,200 |
| That, and neither hubs nor workers' lanes poll | 13.4, 13.8 | 29,500, 24,300 |

So the workers' lanes are the cause, although they have cores of their own, and how they do it was not found. The first guesses, polling helpers and shared links, were wrong.

A stream's pieces pass a span one after another, so a first token takes about twelve pieces' time. In a smaller cluster on the Zen 5, most pieces took 3 to 4 ms and some 9 to 15, and
their threads waited for a core nearly as long as they ran, in 0.9.0 too. That may be why a second thread, which alone makes a piece 1.5 to 2 times as fast, loses in the cluster.
Giving each worker's helper a core of its own cut that waiting by a third in two runs on a busy machine, which is too little evidence to keep it.
