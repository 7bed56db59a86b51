# Two settings of RoPE were blended

Rank 1, fixed.

**Found by** a tester, a model, that read `transformers` 5.27.1.

**How it showed.** With both `rope_parameters` and `rope_scaling`, an import was a model that neither describes. Its logits were 26 to 35% from those of `transformers`.

**Cause.** Both keys were read into one `RopeSettings`. In `transformers` the second replaces the first whole.

**Fix.** Each is read by itself, and a checkpoint in which they differ is refused. Following `transformers` would silently drop the base, which whoever added YaRN to a saved config did not mean.
The three spellings of the experts' number must agree too. An empty `rope_scaling` no longer takes gpt-oss's default YaRN away.

**Tests.** `test_two_settings_of_rope_must_agree` and its neighbours, for every family.
