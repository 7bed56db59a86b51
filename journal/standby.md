# Mirrors, and who hedges

*Superseded in 0.7.0: mirrors no longer hold steps or run them, and the hub [recovers](../docs/internals/architecture.md#recovery) a silent runner's streams.*

## The problem

A worker's death or stall must cost a round trip, not a replay. With steps forwarded from worker to worker, the hub
hears only from the last span, so it cannot see which worker is silent.

## Options

| Option | Verdict |
|---|---|
| The hub hedges on a step's age | Not built. The earlier design study's simulation halved its rate that way (113 against 243), because hedges lengthen the queues that cause them |
| The hub pings a late step's route, then resends | Not built. Noticing, pinging and running the step again take longer than a 5 ms freeze |
| Workers send the hubs heartbeats every millisecond | Not built: 90,000 messages a second |
| Every step runs on two replicas, with no mirror | Built (83c030e). 91 tokens/s and a p99 gap of 22.5 ms, against 125 and 16.8. On separate machines at 2 ms with cores to spare: 68 and 36 ms, against 73 and 27 |
| The standby holds a copy of each step, and runs it when the primary's mirror rows stop | Chosen |

The mirror rows are already a heartbeat between exactly the right two nodes, and the copy of the step rides in a write
that the previous span makes anyway. The hub is not involved, so a kill or a freeze of any length is covered within a
few milliseconds. Moving a stream is swapping the two, which costs nothing.

The earlier design had the hub keep each span's recent inputs, and named prefixes by a hash in every step. Neither is
needed. A stream's id fixes its tokens, so the id names the cache. Rings have room to step back, so any resend starts
from the tokens again. Hashes remain only for sharing rows between streams.

## What went wrong

- **Standbys ran a tenth of all steps** (0.55 a token) on a healthy cluster. A primary that was computing a prompt, or a
  batch of the other standby's streams, looked silent. It now sends a few bytes after 400 us without rows.
- **The same again for prompts,** unseen because only decoding steps are counted: with pieces on the side thread the
  lane slept and showed no life. The worker's row counter gave it away, at twice the prompt rows expected.
- **At 1,600 streams hedges came back** (0.56 a token), since a busy machine deschedules threads for milliseconds. A hedge
  joins the standby's own queue, so the limit is now at least twice what a step takes there. That left 0.22.
- **A worker that came back was ignored for a second,** because the hub remembered its broken link. A second death in
  that time cost replays. Returning to the roster now clears the mark.

## What hedging buys

For the slow worker (5 ms freezes, a tenth of the time) it buys nothing measurable. Without smoothing the p99 gap was
17.5 ms with hedging and 16.5 without, and the two runs without it were about 10% faster, which is within this
machine's noise but may be real. A 5 ms freeze is small beside an 8 ms token that already varies by as much. Hedging
stays for freezes of seconds: without it streams would wait until the worker left the roster, a second later, and with
it the longest pause was 23 to 42 ms.

## Replay

The earlier design replays into scratch caches. Here a step from position 0 with a newer stamp restarts the cache in
place, and the stamp keeps a late copy of an old step from doing so. That needs no second lease.
