# After a change of model, a retry with its fields in another order got another answer

Rank 2, fixed.

Found in a check by a model, as a gap in [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md).

**Cause.** The digest was of the body's bytes. I had reasoned that the id covers such retries, which holds only until the model changes.

**Fix.** It is of the parsed fields, in order of name, and leaves out `stream`.

**Test.** `test_after_a_change_of_model`, in `tests/cluster/one_ending/test_keyed_retries.py`.
