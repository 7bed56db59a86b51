# The simulator finds rare silences in clusters with little cache memory

Rank 2, open.

**Found by** the simulator, in two of 16,000 seeds, after its limits on silence were made stricter.

| Seed | What happened |
|---|---|
| `--replay 1011339237` | A reader at a gateway got 11 tokens, and then nothing. It was given up 16 s after it came |
| `--long-faults --replay 1011333414` | A request at a coordinator had no answer after 17 s |

**Cause.** Not traced, and no fix has been tried. They may have two causes. Earlier seeds of this kind were each a real bug.

**Tests.** `simulator_silent_reader` and `simulator_silent_request` expect these failures. The sweeps still run both seeds, under every other rule.
A change to `src/` gives the sweeps other seeds, which can meet the same bugs.
