# A URL with a `pattern` and a `maxLength` is too large

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** A `uri` with `^https?://.+` and a `maxLength` of 500 got 400, and so did an `email` with `.+@.+\..+` and 254. 0.12.0 served
them, without their format.

**Cause.** [The product of a format and a pattern](format-beside-a-pattern-is-silently-dropped.md) has many nodes that do the same, and a limit
on the length repeats each for each place.

**Tried.** Minimizing the product. That left a `uri` with `\.pdf$` and 2,083 too large, and has been removed.

**Fix.** The length is [counted in blocks](formats-forbid-everyday-urls-and-host-names.md).

**Tests.** `CountedStrings` in `tests/unit/text/exact_scalars_test.cc`, and `test_a_long_url_has_its_format_its_pattern_and_its_length` and
`test_loose_patterns_fit_beside_a_format` in `tests/trained/test_combined_keywords.py`.
