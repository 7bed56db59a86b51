# `moehub import` wrote over another model whose manifest was newer or damaged

Rank 1, fixed.

A check by a model imported a fine-tune to the folder of a model of the same shape, whose manifest was cut or
had a newer format. Every weight was replaced. `claim_folder` took a manifest that it could not read for a missing one.

An import now never writes where there is a `manifest.json` of any kind. `moehub synth` still repairs its own
configuration's folder, but not one of a newer format.

Test: `test_a_folder_whose_manifest_cannot_be_read_is_not_written_over` in `tests/trained/test_import_safety.py`.
