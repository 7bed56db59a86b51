# A message's `name` and `reasoning_content` never reached the chat template

Rank 2, fixed.

A check by a model found it with a template that reads them. A turn kept only its role and content, and
`add_generation_prompt` among the template's keywords was overwritten.

A chat now passes both fields on. A response saves its turns without them, so it refuses them if the template mentions
them. Keywords that would be overwritten, a message's `function_call`, and SGLang's `regex`, `ebnf`, `min_new_tokens`
and the like are refused by name.

Tests: `test_a_name_and_reasoning_reach_the_template` and `test_what_would_be_dropped_is_refused_by_name` in
`tests/trained/test_chat_fields.py`.
