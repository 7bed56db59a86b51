# A null setting was imported as its default

Rank 1, fixed.

**Found by** a tester, a model, that read the configuration classes of `transformers` 5.27.1.

**How it showed.** With `rope_interleave` or `norm_topk_prob` null, a DeepSeek checkpoint was imported as if they were true. Its logits were 76% and 39% from those of `transformers`, which takes a null for false.

**Cause.** `CheckpointSettings` counted every null as absent. The same held for YaRN's `truncate`, gpt-oss's `attention_bias`, and GLM-4.5's `partial_rotary_factor`, whose null turns whole heads.

**Fix.** All eight families' classes were read. A null now stands for the default only if that is off, or for the five settings that are worked out from others and that the tensors' names and shapes confirm. Any other is refused by name.
A null `partial_rotary_factor` is 1. `truncate` and `tie_word_embeddings` must be true or false, since 0 and 1 were read unlike in Python.

**Tests.** `tests/trained/test_unclear_settings.py` gives each family a null for each such setting.
