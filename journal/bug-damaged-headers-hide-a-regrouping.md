# Damage to every header in a regrouping hides the former group

Rank 2, open.

**Found by** a tester, a model, as a lead. A unit test shows it; it was not run on real processes.

**How it shows.** Two of three coordinators are replaced by empty ones of other names, and the third's header is damaged. The group serves
without waiting for `declare-lost --accept-loss`, and calls the streams that only the other two hold unknown. Since that command is what writes the
takeover note, those two can later [return as an intact majority](bug-removed-coordinators-return-as-intact-majority.md).

**Cause.** Only the header names the former group. Without it the folder looks like a damaged one of the new group, which its peers repair by themselves.
A [lone coordinator](bug-salvaged-takeover-writes-no-note.md) always asks.

**Fix left to try.** Have a damaged folder ask too when every peer's is empty, or keep the names in a second place. Neither was built.

**Test.** `Regrouping.AMinorityWhoseHeadersAreDamagedShouldWaitToo` is expected to fail.
