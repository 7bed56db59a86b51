# An acknowledged follow-up that had not begun waited for an absent peer

Rank 2, fixed.

**Found by** the simulator, in 1 of 20,000 seeds. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**Showed.** A follow-up was acknowledged while the workers were down. Then one coordinator died for good and another restarted. The two that
were left had intact disks, but readers got 503 and no token came until the peer returned or was declared lost. Nothing was lost.

**Cause.** The restarted member could not tell its disk from a snapshot that hides a `DELETE` of the earlier turn, so it did not report the follow-up.
The disks did not show that it had been acknowledged, and reporting one that had not could lose it to that `DELETE`.

**The first fix** [proved a restarted member's disk](../proved-disks.md). That left reboots, and restarts together with the workers, which 1 of 8,000 seeds showed.
The guarantees and the simulator were weakened to allow the wait.

**Fix.** Every follow-up now takes the vote that a keyed attempt takes, and is acknowledged only once a majority has accepted a ballot. A member holds up no follow-up with an accepted ballot.

- It is live, since any majority has a disk with that acceptance, and the others fetch it.
- It is safe, since a ballot is accepted only after a majority has reported the follow-up. A plain `DELETE` that comes later finds it. One that came earlier kept that majority from reporting.
- The stand-in ballot that a merge gives to a copy from an earlier release does not count, since no majority stands behind it.

| Option | Verdict |
|---|---|
| Let a majority vouch in the round that already comes before saving | It costs nothing, but a copy that only its maker saved is missed by a `DELETE`, and would be acknowledged after a snapshot. It does cure [the held slots](held-follow-ups-take-a-keys-slots.md) |
| Mark a copy that its member stored while current | The same: a current member can have missed the `DELETE` |
| **The vote** | One more synced round before the first token of a follow-up without a key. No format changes |

A follow-up without a key that 0.13.1 acknowledged has had no vote, so it can still wait until it has begun.

**Tests.** The simulator's allowance is gone, and its rule is that of 0.13.1 again. `AnAcknowledgedFollowUpThatHasNotBegunOpensAfterAReboot` and `OneDiskOfThoseThatAcknowledgedAFollowUpIsEnough` fail without the fix.
`AFollowUpThatOneDiskAloneHeldIsNotAcknowledgedPastAHiddenErasure` has the case that rules out the first two options.
