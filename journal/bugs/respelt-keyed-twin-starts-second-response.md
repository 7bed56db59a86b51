# A keyed retry that wrote 1.0 for 1 started a second response

Rank 2, fixed.

A check by a model found it with its history checker. Two POSTs to `/v1/responses` with one key differed only in how they wrote `temperature`. If they overlapped, or
if there were two groups, each got a stream of its own.

**Cause.** A Response repeats `temperature`, `top_p` and `metadata` as they were written, and that text was hashed into the id. The attempts had one digest but two ids,
and the id chooses the group and decides a race. `chat_template_kwargs` and `documents` could do the same through the prompt.

**Fix.** The id and the seed come from the body with those five fields in the digest's spelling, unless that changes the prompt, since an id must fix its tokens. The saved request keeps the client's, and
[a vote](known-24-created-is-zero-for-other-keys.md) chooses between attempts. Streams of 0.8.0 are found by their digest, and older ones by the id of the body as it is written.

Attempts that overlap on the two sides of a change of model or version cannot both be saved, since such a change stops every node.

**Cost.** A keyed request with a null, or a number such as 1.0, in those fields is parsed three times.

**Tests.** `GivesAResponseOneIdAndSeedHoweverItsEchoedFieldsAreSpelt`, and `test_attempts_that_race_with_another_spelling_make_one_response` in `tests/cluster/one_ending/test_created.py`.
