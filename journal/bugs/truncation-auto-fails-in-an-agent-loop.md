# `truncation: auto` dropped nothing in an agent's loop

Rank 3, fixed.

The tester of clients, a model, ran one question and many calls into `context_length_exceeded`. A shortened conversation
could begin only at a user's turn. It also lost a leading system message first, and gpt-oss's limit of steps did not
count as lacking room.

`api/shapes/truncation.cc` now lists the ways to shorten: whole exchanges, and then the rounds after the user's last
turn. Each keeps the leading system messages, and none parts a result from its call. The cost is that a system message
that fills the context by itself is now an error.

Tests: the two `test_truncation_` in `tests/trained/test_conversations.py`, and `tests/unit/api/truncation_test.cc`.
