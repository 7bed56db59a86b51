# `import` converted left-over shards and ignored `model.safetensors`

Rank 1, fixed.

A check by a model copied a revision in one file over a sharded one, and got the earlier weights with no
warning. The index won whenever it existed.

A folder with both is now refused. Following `transformers`, which takes the one file, would be as wrong when the shards
are the newer. An adapter beside the weights and `transformers_weights` in `config.json` were ignored in the same way,
and are refused too.

Tests: `test_one_file_beside_left_over_shards_is_refused` and `test_what_would_be_ignored_is_refused` in
`tests/trained/test_import_safety.py`.
