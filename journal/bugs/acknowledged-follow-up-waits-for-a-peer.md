# An acknowledged follow-up that has not begun waits for an absent peer

Rank 2, fixed for a restart. After a reboot it is a limit.

**Found by** the simulator, in 1 of 20,000 seeds: `moehub_sim --replay 1010037`. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A follow-up is acknowledged while the workers are down. Then one coordinator dies for good and another restarts. The two that
are left have intact disks, but readers get 503 and no token comes. By reading, that lasts until the peer returns or is declared lost. Nothing is lost.

**Cause.** The restarted member cannot tell its disk from a snapshot that hides a `DELETE` of the earlier turn, so it does not report the follow-up.
With `may_follow_a_hidden_erasure` taken out, the seed passes.

**Fix.** A restarted member's [disk is proved](../proved-disks.md), so it becomes current and reports the follow-up.

**The limit.** After a reboot the follow-up waits until the peer returns or is declared lost. Reporting it could lose it to a `DELETE` that a snapshot hides.

**Test.** `test_cancels_erasures_follow_ups_and_usage_need_no_absent_peer` has the cause. The seed takes another course since the messages changed.
