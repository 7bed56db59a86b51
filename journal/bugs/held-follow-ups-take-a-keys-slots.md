# Background follow-ups that got 503 keep their key's slots

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes: 4 runs of 4. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A coordinator has restarted while a peer is away. A key with `max_streams = 2` sends two `background` follow-ups of an older turn, and both get 503 `outcome_unknown`, after 12 s or more.
Every later request of that key then gets 429, though nothing of its own runs. A cancel of the two gets 503.
It ends when the peer is declared lost or the ids in the errors are deleted. Once the peer returns, the follow-ups run.

**Cause.** `is_held_up` leaves the record saved but unreported, so its outcome stays unknown. `SlotHold::outlasts_answer` keeps a background request's slot for as long as its stream may yet run.

**The first fix.** A restarted member's [disk is proved](../proved-disks.md), so it holds up no follow-up. That left reboots.

**Fix.** Such a follow-up is refused before anything is saved. The question that comes before every save now lists the request's sources, and a member that would hold it up does not answer.
So the client gets 503 `unavailable`, the slot is free, and no record stands in a later `DELETE`'s way. A member of 0.13.1 ignores the list, and answers as before.

Giving the slot back after the save would let a key exceed its limit when the peer returns. [The vote on follow-ups](acknowledged-follow-up-waits-for-a-peer.md) does not help here, since it also comes after the save.

**Tests.** `test_a_background_follow_up_runs_and_gives_its_keys_slot_back`. `test_a_refused_background_follow_up_leaves_its_keys_slot_free` has the reboot. It and `AFollowUpThatCannotBeAcknowledgedIsRefusedUnsaved` fail without the fix.
