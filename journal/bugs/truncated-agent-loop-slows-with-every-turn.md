# An agent's truncated loop slowed with every turn

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** Turns with prompts of the same length took longer as the loop went on.

**Cause.** [Each follow-up got the dropped turns back](follow-up-lacks-turns-that-an-earlier-request-truncated.md), and rendered them again to find
what fitted.

**Fix.** That change is undone, so a response saves only the turns of its prompt.

**Cost.** The bug that it mended is open again.

**Test.** `test_a_follow_up_goes_on_from_the_turns_that_truncation_kept` in `tests/trained/test_conversations.py` shows that the turns do not pile up. It times nothing.
