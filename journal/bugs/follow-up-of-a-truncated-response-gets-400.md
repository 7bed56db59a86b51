# A short follow-up of a truncated response got 400

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** A response had used about a quarter of the context. "Thanks" after it, without `truncation: auto`, was too long.

**Cause.** [A follow-up got the dropped turns back](follow-up-lacks-turns-that-an-earlier-request-truncated.md), even if they did not fit.

**Fix.** That change was undone. Its successor gives them back only as far as there is room.

**Test.** `test_a_short_follow_up_of_a_truncated_response_needs_no_truncation` in `tests/trained/test_conversations.py`.
