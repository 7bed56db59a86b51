# After a change of model, delivered tokens could not be read

Rank 2, fixed.

A check by a model got 409 `wrong_model` for a finished stream through a gateway, and for an unfinished one
everywhere, although both models had one tokenizer. Which models share a tokenizer was noted only in a coordinator's own
folder, and an unfinished stream was refused before it was read.

A stream now saves a hash of its vocabulary, which any coordinator or gateway can compare with its own. An unfinished
one gives its saved tokens, and then `wrong_model` once a second has passed without more, since a restarted coordinator
learns from its peers how many are saved. With another vocabulary the ids cannot be worded, and the 409 stays. Streams
from 0.7.0 and earlier have no hash, and still depend on the notes.

Tests: `tests/trained/test_another_model.py`.
