# `deploy` put a retired model in service if its path was used again

Rank 1, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** A cluster went from a model in `model/` to one in `other/`. The operator later wrote a third into `model/` on the first host, and changed to it. The other hosts still had the first there.
Their nodes answered with it, and if the operator's machine ran no node, `deploy` printed "Done".

**Cause.** The survey only said whether a path had a manifest.

**Fix.** Each host now tells its folders' `config.json` and `manifest.json`, and `deploy` works out their fingerprints. Comparing the files' hashes would not do, since a weightless folder is the same model as a whole one.
It refuses before any step if one differs. It does not replace the folder, which may be a model's last copy. `--files-only` overlooks a path that the host names already, so that a revocation is never held up.
After the last wait each group must report the wanted fingerprint, which catches a folder that was replaced under running nodes.

**Tests.** `DeploySteps.AChangeOfModelIsPlannedExactlyIfItsNodesCanOnlyRunTheWantedOne` and `test_a_path_that_is_used_again_puts_no_other_model_in_service`.
