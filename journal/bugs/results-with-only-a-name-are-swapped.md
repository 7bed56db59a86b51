# Results with a name but no id were swapped

Rank 2, fixed.

A tester, a model, noted two leads. Results with no id went by their order, though their `name` said otherwise, so gpt-oss
labelled one tool's result as another's. And for gpt-oss, text between a call and its result was shown after the result, as if the
model had already answered.

A result now takes the first open call of its tool, and only then goes by order. Such text joins the call's turn, as it does in Responses.

Tests: `AResultWithNoIdGoesByItsToolsName` and `WhatWasSaidBeforeAResultIsNotShownAfterIt` in `tests/unit/text/rounds_test.cc`.
