# GLM's latents were normed with 1e-6, where its makers use 1e-5

Rank 1, fixed.

**Found by** a tester, a model, that read the makers' training code.

**How it showed.** Two checkpoints that are one model by the makers' rule gave logits that were 14.5% apart. The random checkpoint has one layer with small latents; the effect on trained weights is not known.

**Cause.** The import followed `transformers` 5.27.1, whose `glm_moe_dsa` and `glm4_moe_lite` give both latents' norms DeepSeek's fixed 1e-6. So the comparison with `transformers` could not see it.
In THUDM/slime (d07f0eb), `slime_plugins/models/glm5/glm5.py` gives them the model's epsilon, and only the index's key a fixed 1e-6. It trains GLM-4.7-Flash with Megatron's latent attention, which does the same, and checks that this epsilon equals `rms_norm_eps`.

**Fix.** For both GLM families the import no longer rescales the latents. The recorded logits are now those of `transformers` with these two norms set so; they are 13% from the old ones.

A folder does not name its family, so a new one says which epsilon its latents have, in `latent_norm_eps_units`. An imported latent folder without that key, whose own epsilon is not 1e-6, is outdated. DeepSeek's published epsilon is 1e-6, so its folders are unchanged.

| For an outdated folder | Verdict |
|---|---|
| Refuse the requests that it gets wrong, [as other outdated folders do](../outdated-folders.md) | That is every request, so the upgrade would be an outage, for answers that agree with `transformers` |
| **Serve, and say so in the log** | Chosen |

**Tests.** `test_logits_are_close_to_those_of_float32_transformers`, and `test_a_folder_from_before_the_latents_took_the_epsilon_serves_and_says_so`.
