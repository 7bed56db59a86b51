# A result without a name took the call of a later result that had one

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes.

**How it showed.** Calls to `stock` and `price` had no ids. After a result without a name, one named `stock` was shown as `price`'s.

**Cause.** Names and order were matched in one pass.

**Fix.** Names have a pass of their own, after ids and before the order.

**Test.** `test_a_result_without_a_name_leaves_a_named_result_its_call` in `tests/trained/test_conversations.py`.
