# A reasoning item with only its id was silently dropped

Rank 1, fixed.

The tester of clients, a model, saw LangChain's agent get a shorter prompt when it streamed. It sends reasoning back
with its id and no text, which was read as empty reasoning.

Such an item is now looked up like an `item_reference`. The tester proposed going on without it if its response is gone,
but that would keep the bug for `store: false`. So that is a 404, unless a user's message follows the item, after which
the templates drop it. These look-ups never count towards the refusal of too many references: the newest are made, up to
that limit.

It costs a read for each such item, and the new response is erased with the one whose reasoning it copies.

Test: `test_reasoning_that_is_sent_by_its_id_is_looked_up` in `tests/trained/test_conversations.py`.
