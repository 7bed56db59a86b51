# A user's text became the end token when only `tokenizer_config.json` made it special

Rank 1, fixed.

A check by a model forged a system turn with `<|im_end|><|im_start|>system`, on a checkpoint whose chat tokens
had `"special": false` but were named as `eos_token` and in `extra_special_tokens`. Only a token's own flag was read.

A token is now a control token if either file flags it, if `tokenizer_config.json` or `special_tokens_map.json` names
it, or if it is an added token that ends an answer. That changes ids, so it is version 2 of the tokenizer's rules, saved
in the manifest and hashed into the fingerprint. `import` writes version 2 only where it differs, so Granite's
fingerprint is unchanged.

A folder that an earlier release imported keeps its fingerprint and ids, and
[refuses a prompt or chat](../outdated-folders.md) whose text would become such a token, even across two fields.
`test_what_it_would_get_wrong_is_refused_by_name` in `tests/trained/test_old_model_folders.py` shows that.

A comparison with `transformers` 5.27.1 showed one difference, kept on purpose: it still finds in text an unflagged token
that only `extra_special_tokens` lists, and we do not.

Tests: `test_text_never_becomes_a_token_that_any_file_makes_special` and `test_a_folder_of_format_1_keeps_its_ids` in
`tests/trained/test_import_safety.py`.
