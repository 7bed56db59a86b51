# A body that joined another's stream by its id alone starts a second stream after a switch

Rank 1, open.

**Found by** a developer, a model, while testing keyed lists.

**Cause.** Two different bodies with one `Idempotency-Key` join if they parse alike, as when one spells out a default or names the model by an alias. Only the first's digest is saved. After a change of model the second has another id, and its own digest finds nothing.

| Option | Why it is not built |
|---|---|
| Put the digest in every id | The second body would be computed and charged at once, and not only after a switch |
| Save each digest that joins | A stream's mark, its ending and its erasure hold one digest, so it takes a new stored form |

**Test.** `test_a_body_that_joined_anothers_stream_still_does_after_a_switch` expects the failure.
