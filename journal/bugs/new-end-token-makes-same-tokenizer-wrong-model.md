# Making a plain added token an end token makes finished streams `wrong_model`

Rank 3, fixed.

Found in a check by a model. 0.7.0 read such streams, [sometimes wrongly](new-end-token-changes-finished-streams.md).

**Cause.** An added token that ends answers is now a control token, which spells nothing. So the two models' vocabularies differ, although `tokenizer.json` does not.

**Fix.** The hash of a vocabulary takes a token's text whether or not it is a control token, and each stream also keeps the runs of its model's control tokens. Only a stream that has a token on which the two models differ is refused: in its answer, its logprobs or an echoed prompt.

**Cost.** 8 bytes in each stream for each run.

**Test.** `test_a_finished_stream_outlasts_a_plain_added_token_becoming_an_end_token`, in `tests/trained/test_another_model.py`.
