# Truncation dropped the developer's message after the user's last turn

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** An agent lost its instruction with the first round of calls.

**Cause.** Of all before the first round that stayed, only the user's message was kept.

**Fix.** The system messages straight after it stay too. Two messages of the user's in a row are still two exchanges: if the calls went
first, a long document would cost an agent all its results, and then go all the same.

**Cost.** Such a message that fills the context is an error.

**Test.** `test_truncation_keeps_the_developers_message_of_the_current_turn` in `tests/trained/test_conversations.py`.
