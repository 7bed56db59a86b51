# NFC tokenizers gave other ids than `transformers` for 108 combining marks

Rank 2, fixed.

A check by a model found it by putting each mark beside another. `tokenizers` normalizes by Unicode 9, and
utf8proc by Unicode 15, so we reordered marks that it leaves alone.

In version 2 of the tokenizer's rules, a text is cut at those marks and each piece is normalized apart. The table came
from comparing both libraries on every code point. Folders from earlier releases keep their ids, and [refuse such a text](../outdated-folders.md). A build with a utf8proc
newer than Debian 12's would need a longer table.

Test: `test_a_mark_that_tokenizers_does_not_know_stays_in_its_place` in `tests/trained/test_import_safety.py`, and the cases with marks in `tests/trained/test_old_model_folders.py`.
