# A refused import deleted the model that it had refused to write over

Rank 1, fixed. No release had it.

`moehub import CHECKPOINT --out new/../model`, where `new` did not exist, said that the folder holds another model, and then deleted that model.
With the checkpoint's own folder, its `config.json` and tokenizer would have gone. A failed import removes the files that were absent when it began.
It looked before it created `new`, so every file seemed absent. By the same cause, it could have deleted what a second import wrote meanwhile.

An import now creates its folder and locks it, and only then looks.

Releases had a smaller fault of this kind. In a folder without `config.json`, an import replaced any file with one of its own names, such as a user's `tokenizer.json`.
It now refuses such a folder.

Tests: `test_a_refused_import_changes_nothing_however_its_folder_is_spelled` and `test_two_imports_never_share_a_folder` in `tests/trained/test_import_limits.py`.
