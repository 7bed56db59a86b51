# Fused deliveries, and schedules that start early

## The problem

[The schedule without a leader](one-schedule.md) had missed most of what its prototype gained. A trace of every task, on 16 virtual cores of a Zen 5, showed where a cut layer's 727 us went.
("Cut" is `layer_bench` with every product stopped after 64 inputs. It stands for a machine with many cores.)

| us | |
|---|---|
| What is left of the kernels, mostly rescaling | 150 |
| Steps on rows | 133 |
| Waiting for a stage's last task | 130 |
| Copying sums out | 110 |
| Listing steps, and the code between schedules | 75 |
| Attention | 57 |
| Staging | 48 |

A lone Granite stream spent 231 us on a layer, of which memory needed 110. Each layer was a slice of its own, so it had two schedules, often listed by different threads.

## What changed

| Change | By itself, from traces on 15 or 16 threads |
|---|---|
| A packed panel has 32 gates and their 32 ups, so a product's task does the SwiGLU and stores half as much | The steps after the first matrices took 36.6 and 17.9 us, and take 19.5 and 11.0 |
| A task packs an expert's outputs to 16 bits, and a row's only output goes straight into the reply | A stage of 33 us is gone, if rows have one visit each |
| The team begins a stage as soon as it is listed | The first task waited 12.7 us, and waits 1.3. Granite's: 6 and 3.8 |
| Finishing a layer is fused with the next one's norm | One schedule of 9 us less, and 2.5 us more in the norm |
| Keys are written by heads instead of rows | 13.6 us became 11.6. Granite's: 5.6 and 3.6 |
| A waiting thread fetches its first pages of the cache | Granite's attention took 39 us, and takes 30 |
| A pass of few rows runs many layers a slice | One schedule a layer instead of two. With the changes above, 231 us became 189 |
| A helper goes back to the routed experts after each task of the shared one | In `slice`, their last stage had had 3 of 7 threads. Not timed alone |
| Groups of up to 48 rows, cut until a thread has about three tasks | With 48 alone, 40 tasks on 30 threads took 81 us for 53 of work. Groups of 24, and five tasks, were level with this |
| A step with guesses is cut by chunks like a lone row | Not timed |

Pairs of whole panels would have needed no new order of outputs. But they halve the number of tasks, and 128 threads would have had 2.8 each.

## Against 0.13.1

Both ran in turn, with equal bits, on a host that was busy with other work. The new program also has newer kernels for products. **Two processes of one program differed by up to 20% on 30 threads.**

| Times as fast | Floor | Median | Range |
|---|---|---|---|
| `slice` with 6 layers and two workers of 7 threads | 1.35 | 1.36; **1.34** | 1.12 to 1.42, twice three pairs |
| A 4-bit layer on 30 threads | 1.3 | **1.12** | 1.09 to 1.18, three pairs |
| The same with AVX2, on 6 threads | 1.15 | **1.03** | Six turns |
| The cut layer on 30 threads | 1.65 | **1.18** | 1.05 in another process |
| A layer of `scale` on two threads | | 1.15 | 16 turns |
| Granite's token on 30 threads, at a context of 2,000 | 1.25 | 1.28; 1.45 | 1.16 to 1.53, four turns of two processes |
| On one thread, at 600 | 1.25 | **1.20** | 1.06 to 1.61, five turns |
| Granite's prompt of 2,000 tokens, on 30 threads | 1.2 | 1.25; 1.26 | 1.20 to 1.37 |

The first `slice`, the cut layer and the one thread still had the two hints that were removed below. The other runs had them switched off.

## What failed

| Trial | Result |
|---|---|
| Taking output lines by `prefetchw` before a product, and fetching a row step's inputs at once | 1.02 to 1.04 for a cut layer on 16 threads. 0.96 for a whole one on 30, and 0.88 on two, all within the noise. Removed |
| Idle threads fetch the next layer's matrices | Granite: 1.08 on 14 threads, but 0.83 and 1.03 on 30. A layer: 1.01 to 1.04. It doubled the time of a lone row's router in one trace. Removed |
| Fetching all of a group's rows before staging | 1.00 |
| Huge pages for the heap | 1.01 |

The first two are in [a patch](fused-deliveries.hints.patch). The guess behind them was that cores wait for single lines. They seem rather to wait for their die's link: in one trace, threads read
weights at between 4 and 20 GB/s, and each kept its rate. So fetching earlier helps little, and moving fewer bytes does.

## What is left

- **The cut layer cannot reach 1.65 this way.** One thread computes it in 4.4 ms, and 16 of these cores are worth about 14, so it takes 310 us even if nobody waits. 1.65 needs 390.
- Each thread still stages all the rows that it multiplies: 7 to 11 us in each of four dense products. Staging once would not help, since the time is that of reading 100 KB from other cores.
  Dealing by groups of rows would, but would read the weights three times.
- A lone Granite layer took 150 us on 30 threads. Its experts took 74, at 170 GB/s. The rest is seven short stages, in which memory mostly rests.
- The lane, the queue of jobs and the pool still each decide what runs next.
- With one thread and no `layout`, the planner gave Granite `per-layer`, where 0.13.1 was faster with its own choice: 36 ms a token against 25, on two shared cores.

## A crowded host

Six threads shared six cores with six busy processes. A Granite token took 35 to 55 ms in eight turns, against 36 to 52 for 0.13.1, and the median ratio of speeds was 0.92. In one earlier turn of six it was 0.24, perhaps
because the busy processes began during it. With each of six threads stopped for 3 ms a twentieth of the time, the cut layer was 1.15 times as fast as 0.13.1's.

## A fair peer

conda-forge's llama.cpp has only SSE, so the comparison now uses the one in its Ollama 0.24, which loaded its AVX-512 kernels. It made about 22 tokens/s for a lone stream on one, three or five threads, with or
without flash attention. Why it gained nothing from threads on this virtual machine was not found, so only the ratio on few threads says much.

## Tests

`ScheduleTest.ThreadsThatStallAtRandomPointsChangeNoResult` now offers its schedule after random stages. It hung when a stage was shown before its gates were closed. `BatchTest` has a stalling team
make replies of both kinds. ThreadSanitizer passed both, with the schedule and a layer's steps instrumented, but not the vector kernels. No test checks which schedule a helper prefers.
