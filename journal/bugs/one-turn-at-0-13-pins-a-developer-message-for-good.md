# One turn at 0.13.0 pins a developer's message for good

Rank 2, partly fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. It takes two releases.

**How it showed.** Truncation left a developer's message first, with its question. After one follow-up at 0.13.0, every later turn kept that message as a leading one.

**Cause.** [The count of leading messages](truncation-drops-the-developer-message-before-the-question.md) is a field that 0.13.0 does not hand on.

**Fix.** The message is also marked in its `answered_call`, which earlier releases hand on and do not read.

**Left.** 0.13.0 itself keeps the message in the turns that it parses, until a newer node parses one. A synthetic model's turns are read from its prompt,
so they carry no mark.

**Tests.** `test_a_developers_message_goes_with_its_question_after_a_turn_at_0_13_0` in `tests/trained/test_answers_in_an_upgrade.py`. Its case that ends at 0.13.0
is expected to fail.
