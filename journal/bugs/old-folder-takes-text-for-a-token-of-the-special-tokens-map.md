# A folder from 0.7.0 took users' text for a token that only `special_tokens_map.json` made special

Rank 1, fixed.

The model that [made outdated folders refuse what they get wrong](../outdated-folders.md) left this as a known issue:
0.7.0 did not keep that file, so the folder cannot say which tokens it named.

But the folder can say which it may have named. `transformers` reads the file only if there is no
`added_tokens_decoder`. In that case every added token is now taken for special by the tokenizer that new requests are
compared with, so a text that has one gets the 400 that names `moehub import`. Later imports also write version 1 of the
rules, and are told apart by the fingerprint in their manifest.

It costs a 400 for a harmless text with an added token, such as `<think>`, in such a folder. A special token that is no
added token, and that ordinary merges can spell, would still go unnoticed. `transformers` adds every special token when
it saves a tokenizer.

Test: `test_a_folder_from_before_the_special_tokens_were_kept_refuses_what_may_be_one` in
`tests/trained/test_import_safety.py`.
