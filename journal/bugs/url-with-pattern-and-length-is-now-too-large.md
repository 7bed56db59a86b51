# A URL with a `pattern` and a `maxLength` is too large

Rank 3, partly fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** A `uri` with `^https?://.+` and a `maxLength` of 500 got 400, and so did an `email` with `.+@.+\..+` and 254. 0.12.0 served
them, without their format.

**Cause.** [The product of a format and a pattern](format-beside-a-pattern-is-silently-dropped.md) has many nodes that do the same, and a limit
on the length repeats each for each place.

**Fix.** For a `uri` or an `email` the product is made deterministic and minimal, if that is smaller. It has the same strings. A pattern also
stands in for a format that `maxLength` rules out, such as a `time` of five characters, which had allowed no answer.

**Tried.** Minimizing every product refused schemas that had fitted: `^.{1,100}$` and host names took too much work, and `\.pdf$` grew.

**Left.** Some schemas that 0.12.0 served without their format still get 400: a `uri` with `\.pdf$` and 2,083, or many such fields. They need a
length that is counted while the answer is written, which changes the saved grammar. Dropping the format would give invalid answers, and
lowering the length would cut URLs silently.

**Cost.** Minimizing counts towards a schema's limit on work.

**Tests.** `tests/unit/text/minimal_pattern_test.cc`, and in `tests/trained/test_combined_keywords.py`
`test_so_it_does_for_a_format_that_is_too_long`, `test_a_long_url_has_its_format_its_pattern_and_its_length` and `test_loose_patterns_fit_beside_a_format`, whose last cases are expected to fail.
