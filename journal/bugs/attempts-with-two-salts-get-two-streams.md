# Two attempts with one key and two salts got two streams while `key_groups` changed

Rank 1, partly fixed.

**Found by** an independent tester, a model, in a record of real processes: twice in 1,258 streams, while `key_groups` was edited node by node. Both streams ran and were charged. Once one was deleted, the key's retry got 404.

**Cause.** In both pairs one attempt had a `cache_salt` and the other none. That gives two digests, and ids that differ only in their group. Claims were compared by digest alone, so the two never met.
The [earlier fix](keyed-list-with-another-salt-runs-twice.md) covered only a retry that comes after the stream is saved. Any two bodies that parse alike could do the same. The simulator gave each key one digest.

The first guesses were wrong: the Responses API, moves for `max_running_streams`, and the search past a returned group's erasures.

**Fix.** A claim also keeps out its own id in any other group. So do the two things that stand in for a claim: a saved attempt after a whole group's restart, and a lapsed attempt that is about to be chosen or denied.
A body that joins such a stream first withdraws its claims, which would otherwise hold up a third attempt. No message or stored row changed.

**Cost.** A second index of the claims, in memory. That body searches twice, after a pause of at most 50 ms plus four times its first search.

**What is left.** Coordinators of 0.13.0 and earlier still compare only digests, so finish the upgrade before you change `key_groups`. Attempts that differ in their model too [have nothing in common](keyed-list-with-another-salt-runs-twice.md).

**Tests.** `test_attempts_that_race_at_nodes_whose_files_differ_all_get_one_stream[True]`, `KeyClaims.BodiesThatParseAlikeAreRivalsOnlyIfTheyAreBoundForTwoGroups`, `KeyClaims.SuchARivalIsRememberedAcrossRestartsUntilItLapses` and `RelayTest.ABodyWithdrawsItsClaimsBeforeItJoinsAnothersStreamWithItsIdInAnotherGroup`.
Half of the simulator's keys now change their digest in `--changing-groups`. Without the fix, 9 of 300 seeds fail. `test_attempts_with_two_salts_get_one_stream_if_keys_move_in_an_upgrade` is expected to fail.
