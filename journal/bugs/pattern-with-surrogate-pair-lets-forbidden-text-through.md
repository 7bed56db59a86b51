# A `pattern` that forbade a character by its surrogate pair did not forbid it

Rank 1, fixed.

The tester of assumptions, a model, got U+1F600 from a pattern that excludes `\uD83D\uDE00`. Each escape was read as a
character of its own.

A high surrogate's escape now joins a low one that follows. One that stands alone still matches nothing, as with
ECMAScript's `u` flag.

Test: `APairOfSurrogatesIsOneCharacter` in `tests/unit/text/grammar_test.cc`.
