# Two small requests with `const` and `enum` silenced other users

Rank 2, fixed.

The tester of schemas, a model, reached one long constant by 16,384 paths of references, and another key's plain request
had no answer for 10 s. Each visit wrote both values as JSON to compare them, and spent none of the translation's
bounded work.

A visit now pays for those texts, for a bound's digits and for required names, and a long list of types is refused.
Schemas also have [threads of their own](short-request-with-schema-freezes-other-streams.md).

Test: `EachVisitOfAPartPaysForWhatItReads` in `tests/unit/text/grammar_test.cc`.
