# After a change of model, a keyed retry got 200 and another answer

Rank 1, fixed.

Found in a check by a model.

**Seen.** The same key and body gave a new stream, whether the first was finished, unfinished or erased. A client that skips what it has would join two models' answers.

**Cause.** One id named both the client's request and the computation. It hashes the parsed request, with the model's fingerprint.

**Fix.** The id stays, since it names the caches and must fix the tokens. Each stream also keeps a digest of what the client sent, and a majority is asked for it before the request is saved. The id chooses the group, so other groups are asked too, but only those whose gossip shows keys of another epoch.

A stream that 0.7.0 saved has no digest, and neither its key nor its body. It does have its owner, its model and the time in its key, or 0. The upgrade notes those with it. A request that finds no stream gets 409 if one of another model has its owner and its key's time.

**Rejected.**

| Idea | Why |
|---|---|
| Hash only the key and body | One id could then mean two prompts |
| Put the digest in the id | Bodies that differ only in spacing or `stream` join today, and would not |
| Look only in the member's own index | A wiped member, or one beside a wiped peer, can miss a saved stream |
| Always ask every group | One group's outage would refuse every keyed request |
| Try the ids of the former model | Its tokenizer, template and defaults are unknown, so a miss proves nothing |
| Hash the key with each old request | Exact, but each new keyed request would hash an hour of prompts |

**Cost.** One more round trip among the coordinators before a keyed request is saved, and one more from a gateway. About 100 bytes of memory for each keyed stream, and 8 for every stream. The outages in [scaling](../../docs/reference/scaling.md#idempotency-keys).

If the model changes within `deadline_s` plus `retention_s` of the upgrade, a user whose old keys had no time gets 409 for new keys of that kind too, until then. [What 0.7.0 erased](key-that-0-7-0-erased-runs-again-under-another-model.md) is not covered.

**Test.** Old streams have `test_a_retry_of_a_released_key_is_refused_after_a_change_of_model`. The rest has `test_after_a_change_of_model` in `tests/cluster/one_ending/test_keyed_retries.py`, and tests of the search in `tests/unit/groups/relay_test.cc`.
