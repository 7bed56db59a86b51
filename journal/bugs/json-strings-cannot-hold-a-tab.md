# No constrained string could hold a tab or a carriage return

Rank 1, fixed.

The tester of schemas, a model, had a strict tool write a Makefile's line, and got an empty string. The grammar asked
the API's JSON writer which characters have a short escape, and that writes a tab as `\u0009`.

The grammar now has JSON's own table. That writer is left alone, since it also spells GLM's arguments in saved streams.
It costs four more edges for each character of a bounded string, which is made up by no longer giving a state to a
pattern's plain links.

Tests: `AnyStringCanBeWritten` in `tests/unit/text/grammar_test.cc`, and
`tests/trained/test_valid_values.py`.
