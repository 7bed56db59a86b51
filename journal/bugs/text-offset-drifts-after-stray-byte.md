# `text_offset` was wrong after a byte that is no character

Rank 1, fixed.

A check by a model found that `text[offset:]` did not begin with the token in 13 of 20 answers. The reference
shares the code, so no comparison with it could show this.

Offsets counted the bytes that start a character, while the text has a U+FFFD for every invalid byte. Both now come from
one decoding loop (`CharacterCounter`), which also starts afresh after an echoed prompt, as the text does. A character
that is unfinished when a token comes counts as one, since that token's chunk cannot wait for the rest.

Tests: the two tests of offsets in `tests/cluster/openai_api/test_answer_fields.py`, which compare them with the text itself.
