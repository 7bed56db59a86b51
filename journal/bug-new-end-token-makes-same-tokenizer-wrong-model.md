# Making a plain added token an end token makes finished streams `wrong_model`

Rank 3, open.

Found by a tester of the fixes, a model. 0.7.0 read such streams, [sometimes wrongly](bug-new-end-token-changes-finished-streams.md).

**Cause.** An added token that ends answers is now a control token, which spells nothing. So the two models' vocabularies differ, although `tokenizer.json` does not.

**Not fixed.** The refusal is explicit, and right for a stream that has that token. A fix would keep the added tokens' texts with each stream, or refuse only the streams that have one. Neither has been tried.

**Test.** `test_a_finished_stream_outlasts_a_plain_added_token_becoming_an_end_token`, in `tests/trained/test_another_model.py`, is expected to fail.
