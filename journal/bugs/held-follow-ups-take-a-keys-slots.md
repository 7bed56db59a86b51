# Background follow-ups that got 503 keep their key's slots

Rank 3, open.

**Found by** a tester of the fixes, a model, on real processes: 4 runs of 4. [A fix of ours](hidden-delete-takes-a-later-follow-up.md) caused it.

**How it shows.** A coordinator has restarted while a peer is away. A key with `max_streams = 2` sends two `background` follow-ups of an older turn, and both get 503 `outcome_unknown`, after 12 s or more.
Every later request of that key then gets 429, though nothing of its own runs. A cancel of the two gets 503.
It ends when the peer is declared lost or the ids in the errors are deleted. Once the peer returns, the follow-ups run.

**Cause.** `is_held_up` leaves the record saved but unreported, so its outcome stays unknown. `SlotHold::outlasts_answer` keeps a background request's slot for as long as its stream may yet run.

No fix has been tried. Giving the slot back would let a key exceed its limit when the peer returns. A refusal before anything is saved would avoid both, but changes how a follow-up is admitted.
The fix that caused it stays, since without it an acknowledged follow-up can be lost.

**Test.** `test_a_refused_background_follow_up_leaves_its_keys_slot_free` is expected to fail.
