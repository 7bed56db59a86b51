# `multipleOf: 999` with a bound is refused as too large

Rank 3, open.

The tester of these fixes, a model, got a 400 for it, against a sentence that had just been added to the manual. With a
bound a number has a state for each sign, length and remainder, and none of 999's remainders are alike. The manual now
gives the true limit, which is no fix. Sharing states between the signs once a bound is settled is untried.

Test, expected to fail: `test_a_small_schema_fits` in `tests/trained/test_valid_values.py`.
