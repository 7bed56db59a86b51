# A call with a brace too many was whole without its arguments

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** A scripted model's `{"name": "delete"}, "arguments": {...}}` came as `delete({})`, with `finish_reason: tool_calls`.

**Cause.** The first closing brace completed the call, and the rest became text.

**Fix.** If a member or an object follows that brace, the call is not whole, and its arguments gain a comma, so that they are no JSON. What follows the brace is
[held back until that is known](../deciding-calls.md), so a chat and a response agree. A stream saves which reading it has, and this one begins at store format 7.

**First fix.** It kept 0.13.0's event numbers, so a response's item was only `incomplete`, with shortened arguments that were still JSON. It also missed `{"name": "f"} {"path": "a"}`.

**Cost.** Two calls in one of Qwen3's tags count as such a slip. So do two in Granite's list with no comma between them.

**Tests.** `ToolCallsTest.AChatAndAResponseAgreeOnEveryCallWhateverFollowsItsBrace`, `AnswerParts.AnObjectAfterTheBraceMayBeTheCallsArguments`, and
`test_a_responses_arguments_are_json_just_if_its_call_is_whole` in `tests/trained/test_answer_forms.py`.
