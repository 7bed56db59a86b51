# `import` silently dropped generation settings that change the answer

Rank 2, fixed.

A check by a model found six, such as `guidance_scale`, each of which changes what `transformers` answers. The
code listed what to refuse, and let the rest through.

It now lists what is applied, harmless or neutral, and refuses the rest by name, `max_new_tokens` and `max_length`
included. Only `import` checks this, so folders from earlier releases still open. The file's end tokens now replace
those of `config.json`, as in `transformers`, instead of adding to them.

Tests: `test_what_would_be_ignored_is_refused` and `test_the_generation_settings_end_tokens_replace_the_configurations`
in `tests/trained/test_import_safety.py`.
