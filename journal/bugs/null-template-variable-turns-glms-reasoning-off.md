# A null in `chat_template_kwargs` turned GLM's reasoning off

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** `"enable_thinking": null` added `/nothink` to the prompt.

**Cause.** Nulls reached the template, which asks whether a variable is defined.

**Fix.** They are left out, as everywhere in a request.

**Cost.** Such a request has another prompt than `transformers` would give it.

**Test.** `test_a_template_variable_that_is_null_is_absent` in `tests/trained/test_conversations.py`.
