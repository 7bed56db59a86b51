# `moehub import` dropped a checkpoint's template for tools

Rank 1, fixed.

The tester of assumptions, a model, saved a checkpoint with two templates. `transformers` puts the second in
`additional_chat_templates/`, which was never looked at. Several templates were refused only in their older form, a
list.

The import now refuses that folder by name, as the manual promised. It also refuses a token that only
`added_tokens.json` has, which was left out in the same way. A folder that was imported before has no trace of either.

Tests: `test_a_second_chat_template_is_refused` and `test_a_token_that_only_the_older_file_adds_is_refused` in
`tests/trained/test_import_safety.py`.
