# In one stage, a runner draws its own tokens under a permit

## The problem

A trace of `scale` put 28 ms of a 187 ms round between the last layer and the next first one, and only 5.6 ms of that was the head's arithmetic. The rest was four round trips:
one to the hub, and three for the [split head](split-head.md). Another 15 ms went on steps that came back after their round had begun. Yet in one stage every runner already held the whole output matrix.

## The options

Only the last was built.

| | Round trips between rounds | Why not |
|---|---|---|
| The runner draws, and the hub sends each step | 1 | Every round still waits for the slowest hub. It remains as the way for streams that must move or wait |
| The runner owns the stream, with its text, grammar and stop strings | 0 | Workers would need the tokenizer, and recovery would have a second path |
| **The hub permits the runner to go on up to a position** | 0 | |

The hub keeps its model of batches under way. An answer says which steps have gone on, and the hub adds a flight for them with the next serial. So lateness, loss, hedging and recovery are unchanged.
The runner counts stamps up by itself, and a hub that interrupts it skips more stamps than a permit can use.
Whatever a runner cannot draw comes back as a row, as in every other layout. That one rule serves 0.13.1's workers, late masks, scored prompts and a missing file.

Each answer still carries the last hidden states, which the hub does not need for a drawn token. They are about 0.3% of a round's bytes, and the simulator checks each against the reference.

## Where the embedding comes from

| | Memory at a worker | Why not |
|---|---|---|
| A copy | 65 MB on `scale`, and 1 GB for 200,000 ids of 2,560 | It comes out of the caches |
| Shares, or the hub's copy | A fifteenth, or none | A round trip |
| Recent rows, kept by the runner | Any amount | The kernel does that already |
| The file, mapped | None of its own | A truncated file kills the process, and a hung disk stops the round |
| **The file, read with `RWF_NOWAIT`** | 4 bytes an id, for a checksum | |

A row that is not cached or fails its checksum costs that stream one trip to its hub. The benchmarks below use weightless models, whose rows are computed, so they do not show how often that happens when memory is tight.
A head that is too small to be split is new to a worker, and takes up to 16 MB: 10 MB for `full`.

## Its gain by itself

These compare the commit with its parent, which has compact replies and two micro-batches. They took turns on 32 AMD EPYC vCPUs with 4-bit experts, for 8 s each, and one answer of each run was checked.

| | Tokens/s before | After | p99 gap before, ms | After | Median first token before, ms | After |
|---|---|---|---|---|---|---|
| `scale` | 1,587; 1,779; 1,882 | 1,779; 1,922; 2,026 | 283; 258; 246 | 268; 241; 232 | 782; 877; 647 | 868; 864; 733 |
| `wire`, at 2.4 ms | 1,287; 1,381; 1,428 | 1,526; 1,479; 1,624 | 342; 324; 303 | 293; 303; 274 | 1,507; 1,458; 1,401 | 1,327; 1,327; 1,229 |

The median pair gains 1.08 times on `scale` and 1.14 on `wire`. With 12 layers on a Xeon, where the head weighs four times as much, `scale` gained 1.20 and 1.22 times over the build before both those changes, with p99 gaps of 0.86 and 1.03 times.

A small model in one stage may pay for it. With `spans=1` and `max_expert_share=1/1` on a Xeon, the Fernhollow load made 38,000 and 41,600 tokens/s, against 47,000 in a single run of an earlier build. Its p99 gap was 13.2 and 12.3 ms against 22.9.
The builds differ in other changes too, and the cause was not traced. Such a runner draws on its lane, and now takes up to 64 rows in a pass.

## Several spans: it lost

[This patch](runners-draw.spans.patch) lets the last span draw with a small head, and hand the steps straight to the first. On a Xeon the Fernhollow run made 41,300 and 41,000 tokens/s against 48,900 and 48,200, with p99 gaps of 11.7 and 12.2 ms against 10.6 and 10.9.

That run is limited by its workers' lanes, and [the last span is already the slowest](small-model-first-token.md#the-rate). The patch moves the hubs' work to just those lanes, and saves one hop of 0.15 ms in a step of 8.
Each stream also travels in a batch of its own, since no hub regroups them. The two causes were not measured apart. The patch has no detour round a cut link from the last span to the first.

So the split head and the hub's batches stay, and this change makes the engine larger, not smaller.

## What went wrong

- **Streams stopped moving.** In step, a stream moves only to a mirror that lacks at most two rows. Each try now came at a moment when more were still waiting to be sent. A runner whose permit is cut short now sends its mirrors' rows at once.
- **A frozen lead paused its streams for 3.16 rounds** in one of 24 trials, where the limit is 3. They missed one round, and the next was half as long again, because the moved prompt got a new crew at once. Now the aides of a lost slice rest too.
- **Five unit tests counted on a step taking a round trip.** In simulated time their answers were now over at once, so their rig lets a draw take that long.
- **A list's later choices could go unsent for minutes.** With steps no longer paced by a 20 ms link, 66 choices outran a Python client. The API always woke the first choices first, so they took all of the connection, though every choice had its first token after 0.1 s.
  I first blamed the test's limit of 4,000 tokens, which is indeed less than 66 choices make while they are saved. Choices are now woken in turns.
- **`test_answers_that_outgrow_the_room_pause_for_longer_than_a_stall_and_all_finish` failed once** on an overloaded machine, and the failing assertion was not kept. It has a stall timeout of 1 s. In 25 more runs, of which 11 compared every token, it passed.
  With eight copies on two crowded cores it failed in 5 of 8 runs, and with 0.13.1 in 2 of 8, each time with a 429: it asked for eight streams where one was planned, and [slow steps admit no more](../docs/internals/scheduling.md).
  That is the likely cause, and no run showed a wrong token. With eight streams planned in the same room, 8 of 8 passed.
- **[Permits with long texts overflowed a link.](bugs/permits-overflow-the-link.md)**

## The rules in 0.14.0

### Runners that draw

With a stream's step, its hub sends the runner a **permit**: the sampling settings, and a position up to which to go on. The runner draws the token,
sends it to the hub, and begins the next step at once. The hub has the token saved, and extends the permit to 32 tokens past the latest, but never over 64
past the saved ones. So a lost hub or message costs at most 32 wasted rows.

| When | What happens |
|---|---|
| The stream should move, pause as flex work, or keep to the budget's clock | The hub ends the permit. The runner draws one more token, and the hub sends the next step |
| It has a schema | The hub sends each mask while the step is under way. If the mask is late, or the hub has [a guess](../docs/using/speculation.md), the hub draws |
| It has penalties, so that its permit holds its whole text | While the link is crowded, the hub draws. It repeats a permit no sooner than after one step for each 1,024 tokens in it |
| It meets a stop string, or is cancelled | The hub releases its cache, and ignores any later tokens |
| Its prompt is scored, or the runner is of 0.13.1 | The hub draws the scores and the first token, or all tokens |

A runner holds the whole output matrix, but not the embedding. It reads each token's row from `head.safetensors` through the kernel's page cache, and checks it against a checksum
that it took while loading. It never waits for the disk: if a row is not cached, or has changed, the hub sends that step. On a file system
without `RWF_NOWAIT`, other than tmpfs, the worker logs a warning and the hub sends every step. If the head is small and the worker lacks the file, it logs a warning and the hub draws.
