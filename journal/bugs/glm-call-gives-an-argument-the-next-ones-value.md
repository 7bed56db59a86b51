# A GLM call gave an argument the next one's value

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** A scripted model left out one `<arg_value>`. The call was whole, and `path` had the value of `keep`.

**Cause.** A key ran to the next `<arg_value>`, and all after its closing tag was thrown away.

**Fix.** That text is added with the call's last brace, so the arguments are no JSON and the call is not whole. There it makes no new event, so a stream that
is resumed at 0.13.0 is one release's reading or the other's.

**Tests.** `test_nor_with_a_brace_too_many_or_a_tag_too_few` in `tests/trained/test_answer_forms.py`, and `AnswerParts.KeepsWhatDoesNotFitACallButReadsEarlierStreamsAsBefore`.
