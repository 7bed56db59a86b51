# A cancelled response's stream never got the text that was held for a marker

Rank 2, fixed.

The tester of clients, a model, cancelled a response after line breaks, and within a call that had no name yet. Only a
chat's wording added what the syntax's reader held to `held_text`.

`Draft` now works it out once, for every API. It costs one more pass over a cancelled response.

Test: `AgreeWhereverAnAnswerIsCut` in `tests/unit/api/answer_forms_test.cc`.
