# After a change of model, a retry that wrote 5.0 for 5, or null for nothing, got another answer

Rank 2, fixed.

Suspected in a check by a model, as a gap in [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md).

**Cause.** The digest took each value as it was written. Under one model the id, which is of the parsed request, [mostly](respelt-keyed-twin-starts-second-response.md) hid that.

**Fix.** The digest leaves out null fields and `model`, and writes whole numbers one way, at every depth.

A body that adds a field with its default value may mean something else under the new model. It once ran as another request. Now a key names [one request](../one-key-one-request.md), so it gets 409.

**Tests.** `test_after_a_change_of_model` and `test_another_salt_joins_after_a_change_of_model`, in `tests/cluster/one_ending/test_keyed_retries.py`.
