# A call was delivered whole with `{}`, and the arguments that the model wrote vanished

Rank 1, fixed.

The tester of clients, a model, saw trained Granite write `arguments` twice, and the client get the first, which was
empty. The reader of JSON calls threw away any member but the first name and arguments, and still called the call whole.

Arguments now replace empty ones that have not been sent. Any other member is added after the arguments as it was
written, and the call is not whole. A repeated value, `"type": "function"` and an `id` beside real arguments are let
pass. The tester proposed giving such members as text, but many clients run a call whatever the finish reason, and take
empty arguments for `{}`. They cannot parse these, and a response's events keep their numbers.

Bytes vanished in three more places: a list's comma before text, GLM's key with no value, and the tag of a GLM call just
after a mention of that tag. And gpt-oss's header that was cut after `json` showed that word as text.

A saved flag keeps earlier streams as they were read; 300,000 random answers gave the same deltas as 0.12.0's reader.
The new reading does not wait for store format 6. It differs from the old only where that was wrong, so the worst that a
node of 0.12.0 can do with such a stream is to show its old bug. Waiting would have kept the bug in every cluster at
format 5.

That [proved wrong for GLM](glm-call-breaks-when-resumed-at-an-old-node.md), whose reading now waits, as does gpt-oss's.

Tests: `NoValueOfACallVanishes` and the one before it in `tests/unit/text/answer_parts_test.cc`, and
`test_a_call_is_not_whole_without_an_argument_that_the_model_wrote` in `tests/trained/test_answer_forms.py`.
