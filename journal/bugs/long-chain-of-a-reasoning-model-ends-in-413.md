# A reasoning model's conversation ended for good in a 413

Rank 3, fixed.

The tester of clients, a model, chained responses with 12 KB of reasoning each, and turn 174 was refused with the
context a third full. Earlier reasoning is saved but not shown, so the context does not bound it, and recalled turns
were held to the limit for a body.

They are now held to the 13 MiB that the manual gives. With `truncation: auto`, turns of over half that count as lacking
room, which leaves the rest for the prompt and the answer. The cost is that a follow-up may hold more of its key's share
of memory.

Test: `test_reasoning_that_the_template_drops_does_not_end_a_chain` in `tests/trained/test_conversations.py`.
