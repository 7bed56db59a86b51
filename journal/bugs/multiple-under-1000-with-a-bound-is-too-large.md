# `multipleOf: 999` with a bound was refused as too large

Rank 3, fixed.

The tester of these fixes, a model, got a 400 for it, against a sentence that had just been added to the manual. With a
bound a number has a state for each sign, length and remainder, and none of 999's remainders are alike.

Once its digits differ from each bound's, a whole number's state is now only its remainder and the lengths at which it may
end. Signs, lengths and orders that allow the same endings share it, and a dead one is not explored.

Test: `MultiplesWithBoundsAreExactlyThose` in `tests/unit/text/grammar_test.cc`.
