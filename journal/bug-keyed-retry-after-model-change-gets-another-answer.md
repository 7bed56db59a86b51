# After a change of model, a keyed retry got 200 and another answer

Rank 1, partly fixed.

Found by the operator tester, a model.

**Seen.** The same key and body gave a new stream, whether the first was finished, unfinished or erased. A client that skips what it has would join two models' answers.

**Cause.** One id named both the client's request and the computation. It hashes the parsed request, with the model's fingerprint.

**Fix.** The id stays, since it names the caches and must fix the tokens. Each stream also keeps a digest of what the client sent, and a majority is asked for it before the request is saved. The id chooses the group, so other groups are asked too, but only those whose gossip shows keys of another epoch.

**Rejected.**

| Idea | Why |
|---|---|
| Hash only the key and body | One id could then mean two prompts |
| Put the digest in the id | Bodies that differ only in spacing or `stream` join today, and would not |
| Look only in the member's own index | A wiped member, or one beside a wiped peer, can miss a saved stream |
| Always ask every group | One group's outage would refuse every keyed request |

**Cost.** One more round trip among the coordinators before a keyed request is saved, and one more from a gateway. About 100 bytes of memory for each keyed stream. The outages in [scaling](../docs/scaling.md#idempotency-keys).

**Left.** A stream that 0.7.0 saved has no digest. If the model changes while it is still kept, its retry starts a second stream. The upgrade steps say to wait. With another tokenizer no fix exists, since 0.7.0 stored neither the key nor the body. With the same one, the old fingerprint could be tried, which is not done.

**Test.** What is left fails in `test_a_retry_of_a_released_key_survives_a_change_of_model`. The fix has `test_after_a_change_of_model` in `tests/cluster/test_keyed_retries.py`, and three tests of the search in `tests/unit/groups/relay_test.cc`.
