# An erased response stays readable in its follow-up turns

Rank 2, fixed.

A check by a model erased a response, and read its prompt and answer in the `input_items` of the next turn.
A third turn that was made after the erasure got the text too.

**Cause.** A follow-up is a request of its own, with a copy of the conversation, and nothing linked the two.

**No fix can remove the text and keep the follow-up.** One that is unfinished was acknowledged, so until its deadline it must resume with the
reference's tokens, even after every worker has lost its cache. Those tokens are a function of the erased text. A finished one needs its copy
in the same way for a third turn, and its own answer can quote the erased turn. Hiding the turn from `input_items` would erase nothing, and leaving it
out of later turns would silently answer another conversation.

**Fix.** A `DELETE` gets 409 with the follow-ups' ids, unless `follow_ups` says to erase or to keep them. [The design](../erasing-follow-ups.md) has the options.

**Tests.** `tests/cluster/erasure/test_follow_ups.py`, and `FollowUps` and `Deleting` among the unit tests.
`test_a_running_follow_up_needs_the_erased_turn_to_finish` shows why the copy must stay with `keep`.
