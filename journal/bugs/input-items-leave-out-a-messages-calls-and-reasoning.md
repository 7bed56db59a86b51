# `/input_items` left out a message's calls and reasoning

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** An assistant's message with text and `tool_calls` was listed as its text alone.

**Cause.** Each turn made one item.

**Fix.** Such a turn is listed as several, each with an id that can be referred to. The same kind of message was also glued to a plain one
before it, unlike in a chat, and no longer is.

**Test.** `test_listed_items_give_the_prompt_of_the_messages_that_were_sent` in `tests/trained/test_conversations.py`.
