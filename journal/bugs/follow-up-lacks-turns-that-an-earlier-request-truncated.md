# A follow-up lacks the turns that an earlier request truncated

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** One turn with `truncation: auto` and a generous limit made the model forget the conversation's start for good.

**Cause.** A response saved only the turns of its prompt, as in 0.12.0. The tester thought that this might be intended.

**Tried, and undone.** A response also saved up to 1 MiB of the turns that it dropped, and a follow-up got them back. That caused three
bugs, together worse than this one: [an erasure missed text](delete-misses-text-that-truncation-saved.md),
[a short follow-up got 400](follow-up-of-a-truncated-response-gets-400.md), and
[an agent's loop slowed with every turn](truncated-agent-loop-slows-with-every-turn.md).

**Fix.** A response hands on the dropped turns too, marked, but only as many as a context holds with no tools, instructions or answer.
So they do not pile up. A follow-up takes marked turns only as far as it has room, with or without `truncation`, and drops them before any other.
So it is never refused for them, and has every turn that it had before. The list of sources now
[goes by the turns that are handed on](references-push-a-conversations-turns-out-of-its-sources.md).

Reading them from the earlier responses would make no copies, but those expire, and none holds what a request dropped of its own input.

**Cost.** A truncated response saves up to one more context of text, and takes a second search to parse. The turns that it saves stay within
6.5 MiB in all, which is also a follow-up's room, and none is saved twice. A turn that 0.13.0 parses during an upgrade hands on no dropped ones.

**Tests.** `test_a_truncated_chain_gives_the_prompts_of_its_whole_conversation` and its neighbours in `tests/trained/test_conversations.py`, and
`Truncations.AnEndlessChainHandsOnNoMoreThanAContextHolds`.
