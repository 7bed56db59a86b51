# A `<` that the model drew for another purpose became a call

Rank 1, fixed in 0.15.0.

**Found by** a review of the manual's limits, by a model. A tester saw the same in gpt-oss's `commentary`.

**How it showed.** With a format beside tools, a model that began `<table>` or a preamble was led on into a call.

**Cause.** After the first byte of a call's opening, the grammar allowed only the rest of it.

**Fix.** Each token of the opening is drawn with no mask. If the model turns away, the grammar has a way out to the value, and the reader leaves that part out of the text. See [one idea of a call](../one-idea-of-a-call.md).

**Cost.** Such an answer has a few tokens that are not in its text.

**Tests.** `CallProperties.AGrammarNeverForcesACallThatTheModelDidNotBegin`, and `test_a_model_may_give_up_what_begins_like_a_call` in `tests/trained/test_call_properties.py`.
