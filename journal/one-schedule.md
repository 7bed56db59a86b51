# One schedule without a leader

## The problem

A worker's share of a real layer was about 21 [rounds with a leader](one-team.md). Only the leader could overtake a stalled thread, a lone stream's attention had
eight tasks on 30 threads, and a short job waited for the whole slice of a long one. A prototype on a Zen 4 had gained 1.21 from a new schedule alone, and 1.7 to 1.9
with products cut to almost nothing.

All figures are from 32 virtual cores of an Intel Emerald Rapids, whose cores multiply like about 20 whole ones, and whose memory gives 140 to 170 GB/s. Variants were
separate processes with pinned threads, which took turns every 20 to 100 ms, and a gain is the median of the turns' ratios. All gave the same bits. **Equal variants differed
by 3% with a quiet host, and by 10% or more while it stole 2 to 7% of the time**, so smaller gains below are not established. "Old" is 0.13.1, which has no parity checks. "Cut" is `layer_bench`
with every product replaced by one with 64 inputs, while its rows are still staged whole.

## The design

[The manual](../docs/internals/kernels.md#threads) describes it. `Schedule` runs stages of steps, `Chain` lists steps that follow each other, and `ThreadPool` lends both their memory.

| Choice | Instead of | Why |
|---|---|---|
| The job's thread lists the steps, and each thread derives only its own runs | Every thread lists them | A late thread would need the job's rows to do that. Listing and reading the list cost 9 to 20 us a schedule, which is a loss that remains |
| A thread marks itself as inside a schedule, which is not reused until all have left | Counting visitors | 30 changes of one counter take microseconds |
| A product computes in its own memory and then delivers | Writing in place | A late thread's stores would land in the next job. Delivering adds the attention's output and the shared expert to the residual, so two steps are gone. It is still 41 us of a cut layer |
| Each thread stages rows for itself | Staging once | The kernels merge outliers across a group's rows, so no thread can stage one row alone. It is 35 us of a cut layer, much of it the reading that each thread needs anyway |
| `Chain` runs a small step at once | A second path for small models | The order of a layer's steps is written once, and a small model pays for no schedule |
| Experts of any size have their own gates | Whole experts as tasks for `medium` | `medium` on two threads was level (0.99), so that path is gone |
| A short job runs nested in the long job's thread | Waking the stand-in; slicing expert jobs | A worker of two threads has no free core, and a wake takes longer than a task. Its gain in a cluster was not timed alone |
| Threads are bound to a cache, and only in large teams | Binding to cores | Workers on one machine need not know of each other |
| Huge pages are interleaved over nodes, and tasks sorted by address | Each matrix split by first touch | Loading needs no knowledge of teams. It relies on Linux interleaving by address, and **never ran on two sockets** |

## Each change by itself

| Change | Layer | Cut layer | Granite, a token |
|---|---|---|---|
| The first schedule, with the old kernels, against old | 1.00 | 1.00 | 1.13 |
| All that follows, still with the old kernels, against old | 1.12 | 1.06 to 1.09 | 1.13 to 1.21 |
| A seat's only task is left to it at first | | 1.06 | 1.08 |
| A counter for each six seats, and a flag on another line; the counters alone | | 1.04 | |
| Waiting 3 us before looking at far seats | | 1.03 | |
| The router as a product of its own | 70 us became 51 | 1.03 | |
| Version 4's expert inputs are read where they arrive | | 21 us less | |
| Fetching weights while waiting | 0.99 | | 1.00 to 1.07 in five runs |
| Groups of 32 rows instead of 16, with AMX; of 64 | 0.99; 1.03 and 1.09 | | |

Groups of 64 were not taken, because they leave 40 tasks for 30 threads where AVX2 is limited by arithmetic. That was not measured.

**What failed:**

| Trial | Result |
|---|---|
| Fetching a row step's inputs and claiming its outputs in bursts ([patch](one-schedule.hints.patch), against a draft) | 0.98 |
| `cldemote` after writing | 0.90 |
| Eight more `pause` instructions in each poll; huge pages for the heap; 4 or 24 tasks a thread | Within 3% |
| A product fetches its thread's true next task, across stages ([patch](one-schedule.upcoming.patch), against a draft) | 0.98; 1.02 for Granite |
| Writing keys and values by heads instead of rows (the same patch) | About 2 us of Granite's 190 a layer. Not timed alone for a batch |

## Why the cut layer gains so little

The first guess was that counting at gates cost 5 us a stage. A trace of every task showed otherwise: a stage's tasks begin 1.1 to 2.7 us after the last one's end. The second guess was that
steps on rows wait for lines from other cores, but fetching them changed nothing. On one thread the cut layer takes 4.8 ms, which on this machine's cores is about 250 us however it is shared.

| us of a cut layer of 515 | |
|---|---|
| The mean thread inside tasks | about 300 |
| Listing steps, and reading the list | about 40 |
| 20 gates | about 25 |
| Threads that wait for a stage's last task | about 150 |

Most of that waiting has two causes. Six stages have 40 rows for 30 threads, at 5 to 11 us a row, so they take two rows' time. And a thread that steals from another expert must stage its rows, which
makes a task of 3 us one of 20. The prototype had neither staging nor today's quantizing. To go further, rows must be staged once, a row's SwiGLU must be cut or fused into its product, and a single
expert's output must be packed by its product.

A lone Granite layer takes about 190 us, of which memory needs 110. Steps on its one row take 27, listing the experts and starting on them 16, and the ends of stages the rest.

## With AVX2

On 32 virtual cores of an AMD EPYC with only AVX2, `layer_bench --expert-bits 4 --threads 30` ran six times for each side, in three alternating turns, with the new kernels. Old took 3.71 to 4.48 ms, with a
median of 3.87. New took 3.41 to 4.00, with a median of 3.71. That is 1.04, and within the spread. The layer runs at 70 to 76% of the rate of unshared products there, so most of its time is the kernels'.

## A prompt

Granite's prompt of 2,000 tokens on 30 threads gained 1.02 with AVX-512 and 1.12 to 1.17 with AMX, in only two turns. A layer of a piece of 128 rows takes 1.6 ms, of which listing its 1,024 attentions and
1,024 visits takes 0.1 on one thread.

## In a cluster

One run of `bench/real_size.py --quick --shape slice` gave 853 tokens/s against old's 801, which is 1.06. That build still chose AVX-512, and had other changes to the round as well.

## A crowded host

| With the new kernels | Old | New |
|---|---|---|
| A layer on 15 threads, each stopped for 3 ms a twentieth of the time, mean ms | 4.72 | 4.09 |
| A Granite token on eight threads that share eight cores with eight busy processes, median ms | 29.5 | 27.6 |

The collapse to 5 tokens/s that was once seen did not occur in either.

**One later run was worse, and is not explained.** It had groups of 32 rows. The machine was disturbed, so that old took twice its usual time, with 0.2 to 0.9% stolen in all but the last two columns.

| Against old | Layer: AMX; AVX-512; AVX2 | Cut layer | Granite, a token | On one thread | At a context of 16,000 |
|---|---|---|---|---|---|
| Gain | 1.25; 1.07; 0.98 | 0.74 | 0.96 | 1.01, with 9% stolen | 0.77, with 22% stolen |

The cut layer lost in its attention's schedule, which took 946 us against 247. That has nine stages, of which six cannot be overtaken. A guess is that threads which sleep on crowded cores come late for their only task.

## Tests

`ScheduleTest.ThreadsThatStallAtRandomPointsChangeNoResult` runs random graphs of steps while signals stop threads, and `BatchTest.ThreadsThatStallAtRandomPointsChangeNothing` does so for layers.
The kernels' tests failed or hung with each of five planted faults: reusing a schedule with a thread inside, letting a late thread write, stealing before a gate opens, forgetting
what an overtaken thread had done, and keeping old runs when the number of a use wraps. ThreadSanitizer passed them and the layers' tests, with the vector kernels not instrumented.

## The rules in 0.14.0

Set a worker's `threads` to its machine's cores. Its **team** is then its lane and one fewer `compute` threads.

| Thread | Does |
|---|---|
| The lane | Answers messages, and computes for some tens of microseconds whenever nothing is due |
| A helper | Takes a job, or helps with another thread's job, or helps the lane to encrypt and move large messages |
| The stand-in | Takes a job only while every helper has one, as with a small model's prompts. The lane then stops helping |

### Schedules

The thread that has a job lists its steps in a **schedule**. The whole team runs that without a leader, and begins while later steps are still being listed. A layer with remote experts has four kinds:
attention with the router, the shared expert, the routed experts, and a reply's sums. A layer with its own experts has one, which ends where the next layer's experts are chosen.

| Step | Is cut into tasks by |
|---|---|
| A product | Panels of 64 outputs, and groups of rows where the panels are too few or too long. Each task also does its part of a SwiGLU, or packs its part of an expert's output |
| Attention | Rows and KV heads. One stream's context, with any guessed rows, is cut by chunks of 256 positions in [version 4](../docs/reference/arithmetic-4.md), and otherwise into groups of at least four query heads |
| Norms, quantizing and sums | Rows. Neighbouring steps on rows are fused into one task |

Each thread works out its own run of a step's tasks, and all runs cost the same. A thread that runs out takes the later half of a neighbour's run, and then goes on
to the next step. There it waits only for a counter of the tasks that it needs, and each expert has counters of its own. A waiting thread fetches its next weights or cache rows, and
takes what absent threads have left. A step too small to share stays on one thread. With a layer of up to 1 MiB of dense weights, threads take whole rows through attention.

If a thread loses its core inside a product, any waiting thread **overtakes** it after about three tasks' time and does that task again. A product's task computes in
its thread's own memory, so the late thread never touches the job's. The team still waits for a thread inside attention or a step on rows, and a job cannot end without its own thread.

One job has the team at a time. A more urgent job **interrupts** it, as routed experts do the shared one, between two of its tasks, up to 32 times a slice.

### Polling

A helper polls for 2 ms after a task, and then sleeps. Every 20 us it offers its core to other threads. If one keeps the core for 0.3 ms, the helper sleeps
instead of polling, for up to 0.5 s. So an idle worker's threads use no processor time, and nodes can share cores. More `threads` than free cores still costs up to a fifth of the rate.

### Placement

A worker is placed if its cores have several last-level caches or NUMA nodes, each with at least two of them, and `threads` is at least half of those cores. Otherwise the system decides.

- Helpers are spread evenly over the caches, in hwloc's order, so a thread's neighbours share its cache. Each may run on any core of its cache, so workers on one machine never pin themselves to the same core.
- Huge pages go to the team's NUMA nodes in turn, and a product's tasks are dealt in the order of their weights' nodes.

Only cores in the process's affinity mask count. `moehub up` also divides only those among its workers, or a container's quota if that is less.

**Placement has been tested only on synthetic topologies. No machine with a second socket has been measured.**

### Speed

    build/layer_bench --threads 8 15 30

This times one worker's share of a layer of `full` in the real job: 27 decoding rows and 13 prompt rows at a context of 2,000, and 160 uneven visits to nine
experts. Every pass must give the same bits. `--put-off 0.05` stops each thread at random for 3 ms, a twentieth of the time. The column of unshared products compares
with the same threads each multiplying whole experts alone.

On 30 of the 32 virtual cores of an AMD EPYC (Zen 5), taking turns with 0.13.1:

| | Time | Times as fast as 0.13.1 |
|---|---|---|
| A layer with 4-bit experts | 1.3 to 1.4 ms | 1.09 to 1.18 |
| A lone stream's token of Granite 3.1 1B, at a context of 2,000, without guesses | 3.9 to 4.2 ms | 1.28 to 1.45 |
| Its prompt of 2,000 tokens | 0.36 s | 1.25 |

The layer reads its weights at about 40% of memory's speed, and Granite at about 55%. [The journal](fused-deliveries.md) says where the rest goes.
