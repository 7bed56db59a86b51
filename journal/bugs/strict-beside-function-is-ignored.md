# `strict` beside `function` was ignored

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, from the code.

**Cause.** It was read only inside the function, so such a tool's arguments were free.

**Fix.** It counts in either place, as it did in a keyed request's digest.

**Test.** `test_strict_also_counts_beside_the_function` in `tests/trained/test_conversations.py`.
