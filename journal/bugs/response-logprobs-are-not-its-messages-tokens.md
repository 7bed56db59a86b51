# A response's message got a call's logprobs, and lost those of its first tokens

Rank 2, fixed.

The tester of clients, a model, joined a message's scored bytes and did not get its text. A part knew only the token
with which it appeared, which is after whatever was held back, and was given all tokens up to the next part's.

The readers now tell where each piece of text was read, and a message has the tokens whose bytes it shows. A delta
brings the scores of the text in it. `reasoning_tokens` had the same flaw when a stop string held the closing tag, and
now counts a token once it is read. Saved streams get the corrected scores too. It costs four bytes for each token of
text in a reader's memory, and some work for each byte.

Tests: `AgreeWhereverAnAnswerIsCut` and `TokensThatAStopStringHeldAfterTheReasoningAreNotReasoning` in
`tests/unit/api/answer_forms_test.cc`.
