# `multipleOf: 1000`, or two URLs, was too large

Rank 3, fixed.

The tester of schemas, a model, got a 400 that named no keyword or place. A number had a state for each sign, length and
remainder, and a string one for every node of its pattern at every place.

Remainders that the same digits complete are now one state, so 1,000 has four, and the sign is forgotten where no bound
needs it. Strings skip a pattern's plain links. A refusal names the place at which the room ran out, and the manual
gives both limits.

Long strings with the same rules are now written once, with their quotation marks as brackets, so any number of Pydantic's URLs
fit. The saved grammar's form is the same. A byte cannot be both a bracket and a step, so that is left out if two options of an
`anyOf` may overlap. A URL's length is also [counted in blocks](formats-forbid-everyday-urls-and-host-names.md), so over ten fit even then, or if their limits differ.
`test_a_small_schema_fits` in `tests/trained/test_valid_values.py` has three.

Tests: `RoundMultiplesAreExactlyThose`, `LongStringsThatAreAlikeShareTheirRoom` and `HasTheRoomThatTheManualGives` in `tests/unit/text/grammar_test.cc`.
