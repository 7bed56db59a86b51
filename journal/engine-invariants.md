# The engine's numbers, its assertions, and what the simulator missed

## The problem

The engine had about 230 named constants beside their uses, and 12 assertions in 15,700 lines. Long prompts in slices and wide teams had only unit tests. A model that had written none of the engine read all of it.

## Tuning numbers

| Option | Verdict |
|---|---|
| One header | Not chosen. It would have over 400 lines, and trying one number would rebuild the whole engine |
| **A folder with a header for each subject** | Chosen: `src/engine/tuning/` has about 150 numbers with their reasons |

About 75 constants stayed where they were. They are limits of formats, bounds on one class's memory, or details of a private fit. What follows from the model is now worked out once, in `EngineContext::tuning`.
These facts had been stated two to six times: a core's reading speed, the prompts' usual share, the threads beside which a lane computes, the passes that hide a round trip, the period for probing a silent worker, and how far one sample may raise an average.
The pipeline runner held two schedulers behind a flag, and is now two classes.

The sums of traces were equal before and after, over 700 plain seeds, 150 with large experts, 60 healthy ones and 60 with a bad core. The engine grew by 117 lines, since many numbers had no reason written down.
So it is still well above the 12,852 lines that were the aim. A search for unused names found one constant, and a search for repeated runs of six lines found no logic in the engine.

| Left alone | Why |
|---|---|
| Reading weights counts as 8, 16, 20 or 30 rows | They are now side by side in `costs.h`. One value would change rounds and paces, which nobody has timed |
| Six hand-written averages | None computes what `UsualTime` does. Three are meant to rise slowly and fall at once, and the others have their own weights |
| The split head's and the usher's rules for silence | Neither asks a question and waits for its answer, as `Silence` does. The usher's counts words, since the hub itself may have stood still |

## Assertions

There are now 78. Each states something that the engine's own code must keep, whatever peers send: counts that balance, the stages of a cache, a token at its own position, slices of a head that cover the vocabulary, and a whole window before a pass's first row.
All but four take constant time. Their cost was not timed.

Asking whether a stale message could break each one changed two things. A stream's tickets had been named by its driver and its stamp, so a second start with the same driver would have revived the first one's.
Each attempt now has a number of its own. And a hub no longer believes that a runner has gone on if it names no token.

Two assertions were left out: that guessed rows never become valid unconfirmed, and that a mirror's rows leave no gap. Planted bugs break both to prove the simulator's rules, which a crash would hide.
A third, on when a permit is updated, was dropped since breaking it does no harm.

The reading found three bugs, all also in 0.13.1:

- [One key with two prompts could crash a worker.](bugs/one-key-with-two-prompts-crashes-a-worker.md)
- [An aide that lacked its windows aborted.](bugs/aide-without-its-windows-aborts.md)
- [Aides refused a prompt's last slice on slow links.](bugs/aides-refuse-a-piece-with-its-tail.md)

## Two new kinds of seed

The first plan was to lower the engine's limits for the simulator, as `counts_as_large` does for experts. Real sizes turned out to be cheap enough with a tiny model, and they test the limits that are shipped.
`--long-prompts` adds prompts of about 2,700 tokens, and `--wide-teams` has 21 to 24 workers, so that a few losses make the team narrow again. One seed in eight of each has crowds instead of faults.

| Rule | Planted bug | Caught by seed |
|---|---|---|
| A stream that waits at a runner is passed by at most two slices | `put-slices-before-streams` | 3, the only one of 40 |
| A runner takes its promise back before it turns to another listener | `leave-a-promise-with-the-old-spokesman` | 2 |
| Without faults, at most four workers of a wide team speak to all servers | `do-without-a-spokesman` | 5 |

The first two run in every seed that is in step. Both look only at what one worker sends, so no fault can excuse or trigger them.

| Seeds | Counter | Count |
|---|---|---|
| 600 with long prompts | Plans by measured time | 2,837 |
| | Slices shared, and given up | 4,243 and 600 |
| | Aides' parts past position 2,048, and those with a stream waiting at the lead | 723 and 95 |
| 60 with wide teams | Promises by a spokesman | 40,739 |
| | Promises moved to another listener | 671 |
| | Silences passed on | 460 |
| 600 plain | Batches of a latent model that built on a right guess | 3,765 |

So the latent model had met guesses all along, and needed only a counter.

| Wrong guess | What happened |
|---|---|
| The usual short streams would run beside a long prompt | They had all ended before position 2,048. Eight answers of 200 tokens were added |
| Any 21 workers are a wide team | With tight memory too few hold the span, and the third rule blamed a narrow team. Such seeds now have room |
| Keeping streams out of a slice's pass would starve them | They got a pass of their own in the same round. The planted bug now holds them while any piece waits |

## Fresh seeds

The aim was 8,000 plain seeds and as many with long faults, which a busy machine did not allow. The second column is with the fix for [short replays](bugs/short-replays-stay-at-the-last-runner.md).
Both are from before the planner's refit and the coordinators' shared wake-ups.

| Kind | Before that fix | With it |
|---|---|---|
| Plain | 4,806 | 1,991 |
| `--long-faults` | 4,616 | 1,641 |
| `--large-experts` | 1,999 | 332 |
| `--long-prompts` | 1,674 | 400 |
| `--wide-teams` | 692 | 141 |
| `--bad-core`, `--healthy` | 469, 512 | None |

No assertion broke. One seed failed the rule of durability: `--long-faults` 72003768. It has the same trace without any of these changes, and is not the engine's.
