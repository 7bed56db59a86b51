# A complete call is broken by a trailing comma

Rank 3, partly fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. 0.13.0 does not have it.

**How it showed.** A scripted model wrote a comma or quotation mark after a complete call. A chat ended with `stop`, and the arguments were no JSON.

**Cause.** [The check for a brace too many](call-closed-early-is-whole-without-its-arguments.md) did not wait to see whether a member follows.

**Fix.** A chat waits, and marks the call afterwards if one does.

**Left.** A response's item is `incomplete`, though its arguments are whole and valid. The comma is text, so the item must be closed at it, before what follows
is known. Holding the comma back would shift the numbers of a stream that is resumed at 0.13.0. To call the item `completed` is the older and worse bug.

**Tests.** `AnswerParts.AStrayWithNothingAfterItLeavesACallWhole` and `AnswerParts.OnlyAChatsCallIsMarkedAndOnlyOnceIfMembersFollow`. `test_a_responses_arguments_are_json_just_if_its_call_is_whole` in
`tests/trained/test_answer_forms.py` is expected to fail.
