# A `format` beside `anyOf`, `allOf`, `$ref` or `enum` was silently dropped

Rank 1, fixed.

The tester of schemas, a model, got free text for an optional date, ten times in ten. `format` was missing from the
keywords that are refused beside a choice, and the writer went into the choice without it.

The tester proposed a refusal, but Pydantic writes such schemas, so the format is now carried into the choice. Constants
that do not have it are left out. A different format further in is refused, and so is an unknown one that reaches a free
string. OpenAPI's formats for numbers, such as `int64`, are ignored. A format [beside a `pattern`](format-beside-a-pattern-is-silently-dropped.md)
came later.

Tests: `AFormatHoldsBesideAChoice` in `tests/unit/text/grammar_test.cc`, and `tests/trained/test_valid_values.py`.
