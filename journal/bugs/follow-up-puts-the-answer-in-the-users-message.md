# A follow-up put the answer inside the user's message

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** With a synthetic model, after `continue_final_message` with an empty message.

**Cause.** Such a model's turns are read back from its prompt, where an empty turn that goes on looks like the start of a new answer.

**Fix.** The reader is told whether the last turn goes on.

**Test.** `test_an_empty_message_that_goes_on_stays_the_assistants` in `tests/trained/test_conversations.py`.
