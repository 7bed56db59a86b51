# One turn at 0.13.0 pins a developer's message for good

Rank 2, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. It takes two releases.

**How it showed.** Truncation left a developer's message first, with its question. After one follow-up at 0.13.0, every later turn kept that message as a leading one.

**Cause.** [The count of leading messages](truncation-drops-the-developer-message-before-the-question.md) is a field that 0.13.0 does not hand on.

**Fix.** 0.13.0 can no longer run beside this release, and 0.13.1 hands the count on. 0.13.1 also marked the message in its `answered_call`. That mark is still read, but no longer written.

**Test.** `test_a_developers_message_goes_with_its_question_at_either_release` in `tests/trained/test_answers_in_an_upgrade.py`.
