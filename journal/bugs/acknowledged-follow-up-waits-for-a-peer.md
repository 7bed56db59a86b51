# An acknowledged follow-up that has not begun waits for an absent peer

Rank 2, open.

**Found by** the simulator, in 1 of 20,000 seeds: `moehub_sim --replay 1010037`. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A follow-up is acknowledged while the workers are down. Then one coordinator dies for good and another restarts. The two that
are left have intact disks, but readers get 503 and no token comes. By reading, that lasts until the peer returns or is declared lost. Nothing is lost.

**Cause.** The restarted member cannot tell its disk from a snapshot that hides a `DELETE` of the earlier turn, so it does not report the follow-up.
With `may_follow_a_hidden_erasure` taken out, the seed passes.

No fix has been tried: the member would have to save that the follow-up was acknowledged. The fix that caused it stays, since without it an acknowledged follow-up can be lost.
The simulator has no excuse for this, so a change to the sources can draw another such seed.

**Test.** `simulator_held_follow_up` replays the seed, and counts as skipped while it fails in this way.
