# After the upgrade from 0.6.0, a keyed retry with `"store": false` got another answer

Rank 1, fixed.

Found in a check by a model.

**Seen.** The retry had a new id and new tokens. A second check found the same with `"seed": -1`, `truncation`, and `max_tokens` on Responses.

**Cause.** 0.6.0 ignored those fields or read them otherwise, and the id hashes the parsed request.

**Fix.** New streams have [a digest](keyed-retry-after-model-change-gets-another-answer.md) that no parser changes. For older ones, `earlier_releases.cc` rewrites the body to what that release understood, and the ids of that are looked for too. They match only streams without a digest, so a key that is used again with another body still gets its own stream.

**Cost.** A keyed request with such a field is parsed twice.

**Test.** `test_a_retry_of_each_saved_key_joins_its_stream`, with stores that 0.6.0 and 0.7.0 wrote for 30 and 40 kinds of request.
