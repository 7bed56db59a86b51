# A call with a brace too many was whole without its arguments

Rank 2, partly fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** A scripted model's `{"name": "delete"}, "arguments": {...}}` came as `delete({})`, with `finish_reason: tool_calls`.

**Cause.** The first closing brace completed the call, and the rest became text.

**Fix.** If a member seems to follow that brace, the call is not whole. In a chat its arguments also gain the comma, so that they are no JSON. A stream saves
which reading it has.

**Cost.** Two calls with a comma between them in one of Qwen3's tags count as such a slip.

**Left.** A response's item is only `incomplete`, and its shortened arguments are still JSON. They have all been sent by then, so a mark needs one more event,
which would shift the numbers of a stream that is resumed at 0.13.0. A node of 0.13.0 still shows the call as whole. So does any node if neither a comma nor a
name follows the brace, as in `{"name": "f"} {"path": "a"}`.

**Tests.** `test_nor_with_a_brace_too_many_or_a_tag_too_few` in `tests/trained/test_answer_forms.py`, and `AnswerParts.KeepsWhatDoesNotFitACallButReadsEarlierStreamsAsBefore`.
`test_a_responses_arguments_are_json_just_if_its_call_is_whole` is expected to fail.
