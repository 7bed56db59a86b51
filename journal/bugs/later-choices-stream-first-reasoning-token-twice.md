# With `n` and logprobs, later choices streamed their first reasoning token twice

Rank 1, fixed.

The tester of clients, a model, compared streams with whole answers, and got `1212 boxes` for `12 boxes`. For the SDK's
sake a later choice's role has a chunk of its own. That was made by copying the first chunk and blanking a list of
fields, which lacked the reasoning and the calls.

Its delta is now made afresh, at no cost.

Tests: `ALaterChoiceStreamsItsFirstTokenOnce` and `AgreeWhereverAnAnswerIsCut` in `tests/unit/api/answer_forms_test.cc`.
