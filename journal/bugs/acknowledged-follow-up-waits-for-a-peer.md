# An acknowledged follow-up that has not begun waits for an absent peer

Rank 2, partly fixed.

**Found by** the simulator, in 1 of 20,000 seeds: `moehub_sim --replay 1010037`. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A follow-up is acknowledged while the workers are down. Then one coordinator dies for good and another restarts. The two that
are left have intact disks, but readers get 503 and no token comes. By reading, that lasts until the peer returns or is declared lost. Nothing is lost.

**Cause.** The restarted member cannot tell its disk from a snapshot that hides a `DELETE` of the earlier turn, so it does not report the follow-up.
With `may_follow_a_hidden_erasure` taken out, the seed passes.

**Fix.** A restarted member's [disk is proved](../proved-disks.md), so it becomes current and reports the follow-up.

**What remains.** After a reboot, or if the workers restarted too, the follow-up waits until the peer returns or is declared lost. The disks do not show that it was acknowledged, and reporting one that was not
could lose it to a `DELETE` that a snapshot hides. One of 8,000 seeds showed this with 0.14.0: `moehub_sim --replay 1245323300`.

**A cure, untried.** Acknowledge a follow-up only once a majority has accepted a ballot for it, as for a keyed attempt, and hold up none that has an accepted ballot. That costs each follow-up one more synced round.

**The simulator** demanded more than the [guarantees](../../docs/guarantees.md#while-a-coordinator-is-away) promise, so fresh seeds failed now and then. Its operator may now declare the peer lost for a follow-up of which no token was ever made,
and only without a proved majority. The follow-up must then finish. The rule does not ask how old the earlier turns are, so it allows a little more than the guarantees. Take that allowance out with the cure.

Seed 4175166189 at 8a86a27a showed this same bug with one token made and none saved: both running coordinators' disks hung, and then they crashed.
What a disk never held cannot end the wait, so the allowance also covers a follow-up with no saved token, if no running coordinator knows of its driver. A reviewer, a model, added that last condition. The bug is no nearer a fix.

**Tests.** `test_cancels_erasures_follow_ups_and_usage_need_no_absent_peer` has the restart. `AnAcknowledgedFollowUpThatHasNotBegunShouldOpenAfterAReboot` is expected to fail.
