# A restore spared a deleted stream after a margin was raised

Rank 1, fixed.

**Found by** a model that tested the fixes on real processes, before the release.

**Cause.** An erasure lapses a margin after its stream's last expiry. A restore took a held copy for a [later retry](restore-of-an-expired-copy-deletes-a-live-retry.md) if it came
closer to that than today's margin. With `queue_timeout_s` or `max_clock_skew_s` raised, the deleted stream itself did.

**Fix.** No setting takes part. A copy is spared only if it outlasts the erasure itself, or was made after the expiry that left it.

**Cost.** A retry of a deleted stream's key that an emptied group took within the margin, under a minute after the `DELETE` by default, was erased with it, until erasures got [a date](restore-of-an-expired-copy-deletes-a-live-retry.md).

**Test.** `TwoHistories.AnErasureThatWasMadeWithASmallerMarginSparesNothing`.
