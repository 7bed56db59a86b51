# Tools' results that came in another order went to the wrong calls

Rank 1, fixed.

The testers of clients and of assumptions, both models, sent two parallel calls' results in the order in which they
finished. Trained Granite then gave two stock figures the wrong way round, with a 200. No family's template prints ids,
so a result's place is all that the model has, and nothing compared `tool_call_id` with a call's id.

`text/rounds.cc` now matches results to the calls of their round and sorts them, before any template sees them. Ids
count only within a round, since clients use them again. For gpt-oss, whose template names a result after the latest
call, each call gets a turn of its own with its result straight after it. That also ends the 400 for every follow-up of
an answer in which gpt-oss made two calls.

A new result that names no open call, or that skips an earlier call, gets a 400. A saved conversation cannot be mended
by its client, so there the calls that have results are put first instead.

It costs those 400s, and other ids than `transformers` gives for results that are out of order.

Tests: `test_results_in_any_order_and_form_give_one_prompt` in `tests/trained/test_conversations.py`,
`tests/unit/text/rounds_test.cc`, and with trained weights `test_results_in_either_order_get_the_same_right_answer`. The
older test with trained weights missed it because each result repeated its product's code.
