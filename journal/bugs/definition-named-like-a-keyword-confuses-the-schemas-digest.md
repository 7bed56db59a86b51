# A definition called `properties` or `enum` confused the schemas' digest

Rank 2, fixed.

**Found by** a tester of the fixes, a model, before the digest was released. Under such a definition another schema still got the first's answer, and a true retry could get 409.

**Cause.** [The fix](key-with-another-schema-gets-first-schemas-answer.md) took the names under `$defs`, and those inside examples, for keywords.

**Fix.** Names of definitions are only names, and examples and defaults count for nothing.

**Tests.** `test_another_schema_never_gets_the_first_ones_answer` and `test_the_order_within_an_example_is_only_spelling`.
