# Two attempts with one key and two salts got two streams while `key_groups` changed

Rank 1, fixed.

**Found by** an independent tester, a model, in a record of real processes: twice in 1,258 streams, while `key_groups` was edited node by node. Both streams ran and were charged. Once one was deleted, the key's retry got 404.

**Cause.** In both pairs one attempt had a `cache_salt` and the other none. That gives two digests, and ids that differ only in their group. Claims were compared by digest alone, so the two never met.
The [earlier fix](keyed-list-with-another-salt-runs-twice.md) covered only a retry that comes after the stream is saved. Any two bodies that parse alike could do the same. The simulator gave each key one digest.

The first guesses were wrong: the Responses API, moves for `max_running_streams`, and the search past a returned group's erasures.

**Fix.** A claim also keeps out its own id in any other group. So do the two things that stand in for a claim: a saved attempt after a whole group's restart, and a lapsed attempt that is about to be chosen or denied.
A body that joins such a stream first withdraws its claims, which would otherwise hold up a third attempt. No message or stored row changed.

That left coordinators of 0.13.0, which compare only digests, and attempts that differ in their model too. 0.14.0 does not serve beside 0.13.0. Its claims go by the key's own hash, since a key names [one request](../one-key-one-request.md).
The body that joins no longer searches twice: it withdraws its claims and does not wait for the answers.

**Tests.** `test_attempts_that_race_at_nodes_whose_files_differ_all_get_one_stream[True]`, `KeyClaims.BodiesThatParseAlikeAreRivalsOnlyIfTheyAreBoundForTwoGroups`, `KeyClaims.SuchARivalIsRememberedAcrossRestartsUntilItLapses` and `RelayTest.ABodyWithdrawsItsClaimsBeforeItJoinsAnothersStreamWithItsIdInAnotherGroup`.
Without the first fix, 9 of 300 seeds of `--changing-groups` failed. `test_attempts_with_two_salts_get_one_stream_if_keys_move_in_an_upgrade` races 0.13.1 against this release.
