# GLM's history dropped arguments that were not strict JSON

Rank 3, fixed.

The testers of clients and of assumptions, both models, noted that an earlier call with a raw line break or `NaN` in its
arguments was shown with none. GLM's template needs an object, and was given an empty one.

It is now given the text as one argument, named `arguments`. A refusal would not do, since a call that was cut short may
be sent back.

Test: `test_arguments_that_are_not_json_stay_in_the_history` in `tests/trained/test_conversations.py`.
