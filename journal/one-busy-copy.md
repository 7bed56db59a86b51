# One busy copy of each span

*Superseded in 0.7.0, which removed `one_busy_copy`: every holder of a span computes.*

## The problem

On one machine, [`medium` is limited by memory](medium.md). A trace of the 15 workers showed a mean batch of 13 decoding rows, which
share almost no experts. Three copies of each span read the same weights, each for a third of the streams. If only one ran, with the
cores of all three, a token would read about 11 MB instead of 19.

This is a problem of the single machine only. Separate machines each bring their own memory, and should all work. So the result is a
setting that `moehub up` chooses, and the figures with and without it are both published.

Figures are total tokens/s with 400 streams, 300-token prompts and 600-token answers, on 32 virtual cores with AVX-512. The host moved one
design between 8,000 and 14,800. Rows marked "in turn" switched variant every 500 ms within one run, and only they can be compared closely.

## Options

| Design | Result | Kept |
|---|---|---|
| The lane computes with five helpers | 5,600 to 11,100. The lane spent a tenth of each pass on messages while the helpers waited | no |
| Five threads beside the lane, pinned to the span's cores (4d53093) | 12,400, and 9,200 against 6,300 for version 0.4.0 in a slower minute | yes |
| 7 to 13 threads a worker on 27 shared cores, left to the scheduler | 4,300 to 6,200. Threads lost their cores in mid-task, and up to half the steps were hedged | no |
| Workers take turns at sets of cores, by file locks (a9edd0a). In turn: 5 sets of 5, 4 of 7, 3 of 9, 2 of 14 | 13,600; 13,900; 13,700; 12,400 | no |
| The same with a pipeline for each coordinator, so that a convoy seldom finds its worker busy (6d05114) | 9,200 to 9,500 against 8,900 | no |
| In turn: 5.5, 6, 7 and 8 convoys | 9,000; 8,900; 8,400; 8,300 | 6 |
| In turn: spinning for 30, 100, 500 and 2,000 us | 8,400; 8,400; 8,000; 8,000 | 100 |
| In turn: a short convoy waits 0, 1, 2.6 or 5 ms | 8,900; 8,700; 8,800; 9,200, with fewer and fuller passes | 1.3 ms |
| In turn: forwarding before mirroring; a second pass made ready early; one piece of each prompt a pass | Within 4% of each other | no |
| Lanes and coordinators confined to the seven other cores | 6.9 ms on the wire a token, against 4.9 when free | free |

## What failed, and wrong guesses

- **A standby with no steps of its own has no measure of time.** It took the busy copy's queue for lost steps and ran them, on the same
  cores. It now learns the usual time from the steps that it sees settled.
- **One stream on the wrong copy slows all the others**, since that copy's threads compete for the cores. A stream got there when the busy copy
  answered its first question late. Hubs now wait for that answer, and streams follow one fixed order of holders rather than measured load.
- **Prompts looked like the cause of idle spans**, which computed 70% to 80% of the time: a convoy that carries one is slower, and the rest queue behind it.
  With no prompts at all, the rate and the idle time were the same. Prompts are nearly free, because their experts are being read anyway.
- **Filling the idle time looked like a gain of a quarter.** Taking turns kept the cores busy 87% of the time, and each row then cost as much more.
- **Larger teams looked like a gain of a third**, as they were without a cluster. In one, eight threads lost 26% of a layer to waiting and adding up,
  against 18% for five.

## The choice, and its limits

The simplest design was as fast as any. [Earlier trials](earlier-trials.md#against-llamacpp) has its figures.

It is about 1.3 times as fast as version 0.4.0, and **still does not hold four times the peer**. The first runs gave 4.0 to 5.2 times, on a busy host, and it
looked done. Half an hour later the peer had nearly doubled and this had gained a sixth: 2.7 to 3.0 times. The peer is limited by arithmetic, which a
quiet host gives back, and this by memory. Four times would need another 45% there, and no design above gave more than 7%.

Nearly all of the gain is the gathering of cores. With every copy busy, the [new sharing of a layer](sharing-a-layer.md) gave 4% and 12% in two pairs of
full-length runs.

For some minutes the host took away half of every core. Prompts then ran at 0.6 times the speed of version 0.4.0 in this mode, and at 1.2 times
without it, because a team stops whenever one of its threads does.

[Keeping the busy copies busy](convoys.md) has the next step.
