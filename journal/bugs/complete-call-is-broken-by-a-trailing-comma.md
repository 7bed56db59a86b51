# A complete call is broken by a trailing comma

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. 0.13.0 does not have it.

**How it showed.** A scripted model wrote a comma or quotation mark after a complete call. A chat ended with `stop`, and the arguments were no JSON.

**Cause.** [The check for a brace too many](call-closed-early-is-whole-without-its-arguments.md) did not wait to see whether a member follows.

**Fix.** The comma is [held back](../deciding-calls.md) until the next character shows whether a member follows. A response closes the call's item only then.

**First fix.** Only a chat waited. A response's item was `incomplete`, since holding the comma back would have shifted 0.13.0's event numbers.

**Tests.** `AnswerParts.AStrayWithNothingAfterItLeavesACallWhole`, `ToolCallsTest.AChatAndAResponseAgreeOnEveryCallWhateverFollowsItsBrace`, and
`test_a_responses_arguments_are_json_just_if_its_call_is_whole` in `tests/trained/test_answer_forms.py`.
