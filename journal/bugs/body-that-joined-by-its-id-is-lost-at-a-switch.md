# A body that joined another's stream by its id alone started a second stream after a switch

Rank 1, fixed.

**Found by** a developer, a model, while testing keyed lists.

**Cause.** Two different bodies with one `Idempotency-Key` join if they parse alike, as when one spells out a default or names the model by an alias. Only the first's digest was saved. After a change of model the second had another id, and its own digest found nothing.

**Fix.** [Each attempt's digest and id are saved](delete-of-unknown-outcome-lapses-when-keys-move.md) before it is sent, and stay if the stream has another digest. A retry joins that stream, but only once no group has shown one with its own digest: a name that has moved can give it the id of a request for another model.

**Cost.** A row for each such body, for a stream's life. A body that joined under 0.12.0 has none.

**Tests.** `test_a_body_that_joined_anothers_stream_still_does_after_a_switch`, `KeyClaims.ABodyThatWasSentUnderAnothersIdFindsThatStreamUnderAnyOther` and `RelayTest.ABodyJoinsTheStreamThatItJoinedBeforeUnlessAnyGroupHasItsOwn`.
