# After a change of model, a retry that wrote 5.0 for 5, or null for nothing, got another answer

Rank 2, fixed.

Suspected in a check by a model, as a gap in [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md).

**Cause.** The digest took each value as it was written. Under one model the id, which is of the parsed request, [mostly](respelt-keyed-twin-starts-second-response.md) hid that.

**Fix.** The digest leaves out null fields and `model`, and writes whole numbers one way, at every depth.

**Limit.** A body that adds a field with its default value is another body. The default may be another under the new model.

**Test.** `test_after_a_change_of_model`, in `tests/cluster/one_ending/test_keyed_retries.py`.
