# A keyed retry whose `text.format` was spelt otherwise started a second response

Rank 1, fixed.

**Found by** an independent tester of schemas, a model. With two groups, half of all retries with `5.0` for `5`, or null for a missing field, got a second stream and a second charge.

**Cause.** A key's group followed from the id, which hashes the parsed request, but its stream was looked for by the digest, which hashes the body in one spelling. Where only the digests were equal, the retry searched the wrong group.
`tools`, `tool_choice` and anything whose spelling reaches a prompt did the same.

**Fix.** The owner, the key and the choice's number alone choose the group. Every attempt with one key meets the others there, whatever its body or model.

| Declined | Why |
|---|---|
| Respelling more fields before the id is hashed | The list would fall behind again, and a template can tell spellings apart |
| Taking the id from the digest | Every released key would get another id and seed, and two models would compete for one id, by which hubs and hosts know a stream |

**Cost.** With several groups, 0.12.0 sends a key to another group, so an upgrade is like a change of `key_groups`. A client that uses one key for all its requests has them all saved by one group.

**Test.** `test_every_spelling_of_a_request_joins_one_stream`.
