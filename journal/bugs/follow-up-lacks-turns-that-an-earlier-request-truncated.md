# A follow-up lacks the turns that an earlier request truncated

Rank 2, open.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** One turn with `truncation: auto` and a generous limit made the model forget the conversation's start for good.

**Cause.** A response saves only the turns of its prompt, as in 0.12.0. The tester thought that this might be intended.

**Tried, and undone.** A response also saved up to 1 MiB of the turns that it dropped, and a follow-up got them back. That caused three
bugs, together worse than this one: [an erasure missed text](delete-misses-text-that-truncation-saved.md),
[a short follow-up got 400](follow-up-of-a-truncated-response-gets-400.md), and
[an agent's loop slowed with every turn](truncated-agent-loop-slows-with-every-turn.md).

**Not tried.** Read the dropped turns from the earlier responses that still have them, and only as far as there is room. That makes no copies.

**Test.** `test_a_follow_up_with_room_has_the_turns_that_were_truncated` in `tests/trained/test_conversations.py`, expected to fail.
