# A follow-up included a cancelled answer's held text

Rank 2, fixed.

The tester of clients, a model, cancelled a response within a possible stop string, and counted the follow-up's tokens.
Only a plain answer was recalled without its held text.

Every answer is now recalled as it was streamed. An item that only the held text opened is kept, empty, so that its id
can still be referred to. It costs a second pass over the answer.

Test: `AFollowUpLeavesOutWhatACancelLeftHeldBack` in `tests/unit/api/tool_calls_test.cc`.
