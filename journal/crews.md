# A crew of runners shares each prompt

## The problem

After [A round without waiting](waiting-in-a-round.md), a layer of `scale` took 5.2 ms, of which 3.4 were work. A runner with a slice of a prompt had 115 rows and the others 27.
Its attention, projections and shared expert took 3.8 ms by themselves, so no filling of the others' waits could gain much. It also did all of a long prompt's attention.

To see what was at stake before building anything, prompts and answers were cut to a quarter and slices to 24 rows, which spreads about the same rows over four times the runners.
That gained 22% with the AVX2 kernels and 28% with AVX-512, though with a tenth fewer rows.

*Large* runs below are `scale` on 32 cores of an AMD Zen 3 with AVX2. *Small* ones have seven workers, 68 experts (56 in the earliest) and 186 streams, on a Zen 5 whose speed other work changed by a third from minute to minute.
Each figure is one run.

## How to spread a prompt

| Option | Outcome |
|---|---|
| **Runs of positions on several runners, which send each other keys and values in every layer** | Chosen. It spreads everything, for half a round trip that the decoding rows hide |
| The same over only the primary and its mirrors | Not built. Two prompts would share a runner in two rounds of seven, and a long one would get three workers of 15 |
| Mirrors attend for the primary | Not built. A whole round trip, and nothing for short prompts |
| Others project, and the primary attends | Not built. A whole round trip, and nothing for long prompts |
| Owners begin with the early rows, and the shared expert becomes a routed one | Not built. On paper as much as crews where arithmetic is the limit, and nothing where reading is |

The lead takes the *last* positions. It so ends up with every key and value and with the only output that is wanted, and hubs know nothing of crews. Everybody also sends its rows to the earlier parts,
in the writes of its expert calls. Sending them after the slice instead would have kept the lead's lane for 5 ms of a real round's 40, on paper.

| | Tokens/s | Gap: median, p99, ms | Median first token, ms | The most rows on a runner | From the mean runner's calls to the last's, us |
|---|---|---|---|---|---|
| Large, no crews | 858; 825 | 436, 627; 496, 602 | 1,638; 1,737 | 145; 129 | 1,672; 1,913 |
| Large, crews | 1,186; 1,056 | 332, 532; 391, 518 | 1,417; 1,188 | 53; 58 | 713; 918 |
| Small with AVX-512, no crews | 1,746; 1,751 | 100, 172; 104, 135 | 492; 414 | 90 | 275 |
| Small with AVX-512, crews | 1,894; 1,983 | 94, 139; 93, 115 | 352; 420 | 49 | 100 |

The host took much time from the cores in all four large runs, and not equally, so their ratio is too kind. On a quiet host crews made 1,428 tokens/s, and 1,552 and 1,584 in the two runs with faults below.
The earlier engine had made 1,400 to 1,430 on another quiet host. **So the gain in rate is about a tenth, and not the fifth that I expected.** Five small pairs with AVX2 gave 1.03, 0.95, 1.00, 1.06 and 0.86, in the last of which the
cores were a fifth slower. Two batches of 27 and 20 rows cost more than one of 47, and a virtual core may well be slower while its neighbours have work too.

A lone prompt gains most. In small runs, positions 4,000 to 8,000 took 3.0 s without crews and 1.7 to 1.8 s with them. In large ones, 12,000 to 24,000 took 28.2 and 15.6 s.

`slice` has crews of two. It made 165 tokens/s with a p99 gap of 442 ms, against 128 to 142 and about 610 ms before, on other hosts and with older kernels.

## Sizes

- **Parts of 18 rows.** With 36, 24 and 18, the last runner called 655, 625 to 713 and 463 us after the mean one in large runs. The shared expert hides about 400.
- **A crew that lacks aides takes up to twice that.** With a fixed part, one aide too few made three slices of two, the prompt then met more others, and crews stayed small.
- **Prompts share 1.7 rows a stream.** A round's time follows its rows, so the p99 gap is that of the rounds with the most prompts. Runners learn each other's streams and prompts from their promises of calls.
  The benchmark's requests come evenly, so this is for real arrivals, and was not measured by itself.
- **No prompt gets fewer than 72 rows for others' sake, and attention is weighed against all of a runner's other work.** I first took 32 rows, and the projections alone, since a lone runner's attention made the worst rounds.
  Slower prompts then met more others, seven or eight at once, and found no aides. In a large run with contexts of 5,200 on average and up to 24,000, the median first token took 8.9 rounds instead of the earlier
  engine's 4.8. Rate and p99 gap were no better (939 against 1,028, and 532 ms against 489, on a busier host). With today's sizes a small run took 4.8 rounds again. A gain at such contexts is not shown.
- **A tail of up to half a piece goes with the piece before.** Halving the last two pieces came first, but 137 rows still took two slices of 69.

## Other traffic

| Small, AVX-512 | Tokens/s | Gap: median, p99, ms | First token: median, longest, s |
|---|---|---|---|
| Eight users, before | 129 | 59, 140 | 0.43, 0.47 |
| With crews | 175 | 44, 112 | 0.25, 0.50 |
| 16 users' conversations for 30 s, before | 43 | 81, 140 | 0.23, 13.0 |
| With crews; twice | 44; 45 | 90, 114; 82, 108 | 0.37, 15.7; 0.27, 18.8 |
| **With whole pieces for long prompts too** | 48 | 83, 119 | 0.32, 14.1 |

The conversations with crews had the smaller slices that were given up above.

## Evening the runners

A runner tells its streams' work, by their contexts, and its measured time for a unit of that. Every 12 to 24 rounds a hub hands up to four tracks of the busiest runners to one of their mirrors, so no row is copied.
Changing the runners' quotas, as in `spans`, would move tracks blind to their size, and to runners without their rows.

| Small, AVX2 | The last runner after the mean one, us | Tokens/s |
|---|---|---|
| Short contexts: without; with | 250; 176 | 1,052; 1,016 |
| Contexts of 7,000 on average and up to 31,000: without; with | 474; 492 | 960; 1,097 |

Those rates differ by less than the machine did. In the second row the last runner was mostly one with a prompt. In a unit test with eight uneven tracks a runner, the busiest goes from over 1.45 times the mean to under 1.2.

## What did not pay

These took turns of 40 ms within one run. Figures are a layer's median time over that of its round.

| The shared expert | Large | Large, 4-bit | Small, AVX2 | Small, AVX-512 |
|---|---|---|---|---|
| As it is: at once, and whole | 0.995 | 0.998 | 0.998 | 0.999 |
| Only once the calls have left | 1.000 | 1.002 | 1.006 | 1.000 |
| In slices of 12 rows, which give way to ready experts and so fill the wait for the last owner | 0.997 | 0.999 | 0.994 | 1.003 |
| Both | 1.006 | 1.002 | 1.001 | 0.999 |
| In two such halves, on runners with a part | 0.998 | 1.000 | 1.000 | 1.001 |

It is the only work that waits for nobody, and the wait before the experts already takes nearly all of it.

## What is left of a layer

| Large, int8, quiet host | us |
|---|---|
| Until the mean runner calls, of which 642 are work | 784 |
| Until the last one does | 453 |
| Until the experts begin. The shared expert fills 657 of these two rows, and the wire is 150 | 481 |
| Experts, on the mean owner | 2,207 |
| Until the last owner has finished | 683 |
| Until the replies have been added | 364 |

The owners' ends have a deviation of 350 us. Their correlation from one layer to the next is 0.37, and 0.21 over the three layers that a plan needs, so quicker feedback could take 2% off that.

Between two rounds go 26 to 36 ms. The first rows reach the head after 2, its product keeps the mean worker for 10 to 12 and ends on the last after 17 to 25, and the two further exchanges take 8 to 10,
with six hubs and the load on two cores. A hub's profile is flat, and mostly system calls.

## Wrong guesses

- **Aides that lack rows would catch up by themselves.** They missed a slice meanwhile, lacked that too, and never joined. A lead now waits for them for most of the time between two rounds.
- **A second prompt would take aides from the first.** It asks between rounds, just when they have told their lead that they are ready. They now put the question off until that plan has come.
- **No wait is circular.** A runner that had been idle promised calls for a round long past. A server held the present one for it, while it waited for an aide that waited for that server. A promise now follows each reply.
- **A frozen worker is found once.** With few streams each runner found out by itself, in its own layer, and a simulated pause reached 3.2 rounds. The first now tells the others.
- **Crews always pay.** With round trips of 6 ms and no arithmetic to hide them, layers took 1.4 times as long. A lead now weighs its measured time for a row against the wire.

## Faults

| Large, int8, default settings | Tokens/s | Gap: median, p99 and longest, ms |
|---|---|---|
| A worker is killed | 1,584 | 254, 285, 412 |
| Frozen | 1,552 | 259, 291, 469 |

One answer of each run was checked, and was right.
