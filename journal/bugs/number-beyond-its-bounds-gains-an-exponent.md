# A number beyond its bounds gains an exponent

Rank 3, not a fault.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. 0.13.0 does not have it.

**How it shows.** Trained Granite wants 8.5 where the `maximum` is 5, and writes `8.52222222222222e-06`. With 0.13.0 it wrote `0.85`. Both are valid, and neither is what it meant.

**Cause.** Since [a bounded number may have an exponent](constrained-number-loses-its-exponent.md), `8.5` begins a valid one. A mask cannot know whether the model means to add it.

**Tried, and undone.** Forbidding a first digit above a bound of one whole digit. That gave `0.85` again, but changed all 8 valid values tried between 0 and 1:
`3e-4` became `0.003`, and `7e-12` became `1.25e-12`. To change a valid value is worse than to change an invalid one in another way.

**Why the exponents stay.** The older bug was worse. Trained Granite, at temperature 0, with a `minimum` of 0 and a `maximum` of 1 or 5:

| The prompt has | 0.13.0 | Now |
|---|---|---|
| A valid value with an exponent | 7 of 8 wrong: `3e-4` became `3.0` | All 8 right |
| A percentage, or no number | All 3 sensible | The same 3 |
| A value beyond the bounds | All 5 changed: 9 of 10 became `1` of 5, and 7 became `3` | All 5 changed, with an exponent |

No mask serves both, since `8.5` and `8.5e-06` begin with the same tokens, which are delivered before the two differ.

**Why it is no fault.** The model wants a value that the schema forbids, so every valid answer differs from what it meant. Computing the whole number ahead of
delivery could refuse `8.5` and keep `8.5e-06`. But it would only put another value that was not meant in its place, such as `0.85`. The answer is valid and equals the reference.

**Test.** `test_a_number_beyond_its_bounds_becomes_valid_and_a_valid_one_that_begins_alike_is_kept` in `tests/trained/test_valid_values.py`.
