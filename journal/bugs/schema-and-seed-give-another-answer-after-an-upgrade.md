# A schema and a seed can give another answer after an upgrade

Rank 3, not a fault.

**Found by** a model that compared the product with 0.12.0's promises. With `"format": "hostname"`, `moehub reference` of 0.12.0 and of 0.13.0 differ from the seventh token.

**Cause.** Each release translates a new request's schema with its own rules, and some were mended since they [forbade valid values](formats-forbid-everyday-urls-and-host-names.md) or allowed invalid ones. A saved stream keeps its grammar, and so its answer, but only the release that began it can check it.

**Why it stays.** A token is drawn from those that the grammar allows, so no change to that set keeps every seed's answer. Keeping the old rules would keep their wrong answers.

**Test.** `test_an_answer_with_a_schema_is_that_of_0_13_1` pins five answers of that release, so no translation of those changes unnoticed. `test_constrained_streams_keep_their_tokens_at_either_release` covers saved streams.
