# Tracing a round

## The problem

Two studies of the real-size round each began by patching a throwaway trace into the engine, [the last](where-the-time-goes.md) with its own clock probes and a folder of files on each machine. An operator had nothing:
the status splits a token's time into wire, queue and compute, which says little where every layer is a barrier.

## The design

A worker has named zones. They overlap, since a lane sends while threads compute and two micro-batches wait at once. Each opening or closing gives the time since the last change to the first open zone in a fixed order:
computing, then messages, then waits. So the sums add up to the wall time without any events, and can be plain counters. Zones of 20 us or more also go into a ring of 32,768, which takes 0.8 MB.

| Question | Options | Chosen, and why |
|---|---|---|
| Sums | Each zone's own length; one zone for each moment | The second. The first adds up to well over 100%, and a wait that computing hides looks like a cost |
| Who is last | Each barrier notes the peer whose message came last; compare events on a common clock | The second. The first needs no clocks, but cannot say whether that peer began late or worked longer, and every barrier must be taught it |
| Recording | Start and stop orders; a ring that is always on | The ring. A worker keeps no state for a trace, so a killed command leaves nothing behind |
| The way to a worker | Its own HTTP port; an `AdminCommand` through the control lane; a message from an API lane | The last. Most workers have no port, and it has no keys. The control lane also saves tokens, and a report has up to a megabyte |

A new `AdminAction` would also have been unsafe: a coordinator of 0.13.1 hands any action that it does not know to the code that declares a coordinator lost.

A zone takes a mutex and a clock reading at each end. Its cost was not timed by itself.

## What it showed first

One run of each shape on a Xeon with AVX-512, with 4-bit experts, two micro-batches on `wire`, and hubs that still drew the tokens. The host was shared.

| Ms a round | `wire` | `scale` |
|---|---|---|
| Experts | 112 | 95 |
| Attention; the shared expert | 28; 26 | 31; 26 |
| Messages and combining | 22 | 20 |
| Waiting for calls or replies | 130 | 89 |
| Handing over | 4 | 12 |
| Between rounds | 29 | 25 |
| **The round** | **352** | **299** |

The experts' kernels alone needed 59 ms for one batch on those cores. No worker was last in more than a fifth of the layers, and the last had nearly always begun late, so lateness is passed on from layer to layer.

## The emulation

`wire` fixes its delay at 2.4 ms, which suits two Zen 3 cores. `--emulate` measures the machine instead, and had to choose what "15 T multiply-adds/s" means.

| A server's speed is that of | On the Xeon, for 30 cores | Stretch | Verdict |
|---|---|---|---|
| Multiply-adds in registers | 6.3 to 7.0 T | About 2 | Such a server has about 64 of these cores, which is not the one that the design study meant |
| The experts' kernels, with weights from memory and uneven rows | 2.3 to 2.4 T | 5.7 | **Chosen.** It is measured apart from the program under test, and is the same for every program of a run |
| All of a round's kernels, from the zones | About 1.4 T | About 9 | The design study's way. It flatters: slower attention would lengthen the stretch, and so hide itself. Older releases have no zones |

So this figure is stricter than the study's 33 to 41 ms. With the round of 0.13.1, gpt-oss-120b's proportions gave a p99 gap of 55.7 ms, in one run of 5 s. With two micro-batches and runners that draw, another run gave 58.9 ms.

## The simulator

Its models have 16 hidden values, so nothing that depends on `has_large_experts` ever ran there, although rounds in step, crews and a split head did. Experts of over a million weights would have made a seed's arithmetic 30 times as costly.
Instead the heavy model may count as large. Its answers are the same, so no further reference is computed. A sixth of the seeds do so, and half of those take the real job's layout.
The first 400 such seeds, half of them with long faults, broke no rule. Simulated jobs take no time on the clock while they run, so choices that follow measured costs still see costs near zero.
