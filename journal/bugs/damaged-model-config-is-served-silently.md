# A damaged `config.json` in a model folder was served without an error

Rank 1, fixed.

A check by a model flipped one bit, and the cluster answered with a layer missing. Nothing had a checksum of
that file.

The manifest now records the folder's fingerprint, and opening compares it. That covers the manifest too: a damaged name
in its list of text files had silently dropped that file. `moehub synth` repairs either file in a folder of its own.

Two kinds of folder have no recorded fingerprint. A weightless one is nothing but its configuration, which people edit
to get other shapes. An import by an earlier release is checked only for a lost layer, by its list of files; importing
it again adds the full check.

Tests: `test_a_damaged_description_of_the_model_is_named` and `test_synth_repairs_the_description_of_its_own_model` in
`tests/trained/test_import_safety.py`.
