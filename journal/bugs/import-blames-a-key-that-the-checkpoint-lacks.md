# An import blamed a key that the checkpoint does not have

Rank 3, fixed.

`kv_lora_rank: 0` was refused as `query_latent_size`, and `index_topk: 0` as `index_heads`. There were two causes.

- Sizes are checked after they have become a model's configuration, so the error had that file's keys. The import now notes each field's source as it reads it, and puts that in the error.
- In a model's configuration, these two zeros switch a mechanism off, so its other sizes seemed wrong. The import now refuses such a 0 as it reads it, and also a first layer without an index.

Where two sizes only disagree, such as experts that do not divide into their groups, the error names one of them.

Tests: `tests/trained/test_import_sizes.py`.
