# A call with a brace too many was whole without its arguments

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** A scripted model's `{"name": "delete"}, "arguments": {...}}` came as `delete({})`, with `finish_reason: tool_calls`.

**Cause.** The first closing brace completed the call, and the rest became text.

**Fix.** If a member seems to follow that brace, the call is not whole. In a chat its arguments also gain the comma, so that they are no JSON. A stream saves
which reading it has.

**Cost.** A response's item is only `incomplete`, since one more event would shift the numbers of a stream that is resumed at 0.13.0. A node of 0.13.0 still shows
the call as whole. Two calls with a comma between them in one of Qwen3's tags count as such a slip.

**Tests.** `test_nor_with_a_brace_too_many_or_a_tag_too_few` in `tests/trained/test_answer_forms.py`, and `AnswerParts.KeepsWhatDoesNotFitACallButReadsEarlierStreamsAsBefore`.
