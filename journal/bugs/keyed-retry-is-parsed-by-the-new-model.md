# After `group switch`, a keyed retry got 400 if the new model would not take the request

Rank 3, fixed.

**Found by** an independent tester of groups, a model, with a new model whose context was shorter.

**Cause.** A key was looked for only once the body had been parsed for the model that has the name now.

**Fix.** The digest needs no model. A keyed request that is refused for any reason but its JSON, its `n` or the type of its `model` first looks for its stream, without waiting for its key's slots. It gets the refusal only if there is none.
That also covers a body that an earlier release took and this one refuses.

**Cost.** A wrong keyed request waits for one search, and gets 503 while its group has no majority.

**Test.** `test_a_retry_joins_although_the_new_model_would_refuse_it`.
