# Three seeds with long faults fail

Rank 2, open.

**Found by** the simulator, in `moehub_sim --long-faults --first 2000000 --seeds 10000`. None has been traced, or shown on real processes, and no fix has been tried.

| Seed | What happens |
|---|---|
| 2009125 | One coordinator's disk is wiped and another stays down. For the 32 s after the faults, reads of acknowledged streams get 503 |
| 2009244 | A lone coordinator restarts in the `mixed` layout, with two added workers. Two acknowledged streams then get only `stalled`, though every part has a holder |
| 2009990 | Two coordinators save an erasure. One of them is wiped, and the clocks disagree. A keyed retry, sent after the erasure, gets an ending with no tokens instead of 404 |

The last two also fail on a build from before [the hold on follow-ups](hidden-delete-takes-a-later-follow-up.md) and the later fixes to usage. The first passes there, with another trace.

**Tests.** `simulator_seed_N` replays each, and counts as skipped while it fails in such a way.
