# Truncation dropped the developer's message before the question

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** A follow-up sent a developer's message and then the user's. Its prompt had only the second, though both fitted.

**Cause.** An exchange began at the user's message, so those before it went with the exchange before.

**Fix.** It begins at the system messages straight before. After a cut they stand beside the leading ones, and a follow-up would keep them for ever, more with
each cut. So a response saves how many were leading.

**Tests.** `Truncations.KeepTheSystemMessagesBeforeAQuestionWithIt`, and `test_a_truncated_chain_gives_the_prompts_of_its_whole_conversation` in `tests/trained/test_conversations.py`.
