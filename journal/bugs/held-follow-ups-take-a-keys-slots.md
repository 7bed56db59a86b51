# Background follow-ups that got 503 keep their key's slots

Rank 3, fixed for a restart, and open after a reboot.

**Found by** a tester of the fixes, a model, on real processes: 4 runs of 4. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A coordinator has restarted while a peer is away. A key with `max_streams = 2` sends two `background` follow-ups of an older turn, and both get 503 `outcome_unknown`, after 12 s or more.
Every later request of that key then gets 429, though nothing of its own runs. A cancel of the two gets 503.
It ends when the peer is declared lost or the ids in the errors are deleted. Once the peer returns, the follow-ups run.

**Cause.** `is_held_up` leaves the record saved but unreported, so its outcome stays unknown. `SlotHold::outlasts_answer` keeps a background request's slot for as long as its stream may yet run.

**Fix.** A restarted member's [disk is proved](../proved-disks.md), so it holds up no follow-up.

**What remains.** It still happens after a reboot. Giving the slot back would let a key exceed its limit when the peer returns. A refusal before anything is saved would avoid both, but changes how a follow-up is admitted.

**Tests.** `test_a_background_follow_up_runs_and_gives_its_keys_slot_back`. `test_a_refused_background_follow_up_leaves_its_keys_slot_free` has the reboot, and is expected to fail.
