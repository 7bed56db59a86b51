# After a model gained an end token, finished streams read with other endings and other text

Rank 1, fixed.

A check by a model imported a checkpoint again with one more `eos_token_id`. An old stream then said `stop` at
indexes 6 and 11 of 40, and lost that token's text. Its tokens were worded with the end tokens of whichever model was
being served, and the note that two models share a tokenizer left out all but the first end token.

A stream now saves its model's name, end tokens and a hash of the vocabulary, after its presentation (`MadeWith`). That
is about 30 bytes, added after the id is hashed. Any coordinator or gateway with that vocabulary words it as before, and
any other refuses it. The notes remain for streams from earlier releases, and now cover every end token.

Test: `tests/trained/test_another_model.py`.
