# Some pauses are longer than required

Rank 3, open.

Models' [runs before a release](../release-runs.md) and [checks of the promises](../checking-promises.md) found them. Losses under full load paused streams for 2.6 to 3.9 s, and
an upgrade for 0.6 s. Resumed streams were silent for 2 to 3 s after many restarts, and one change of model with 60 users timed out.

**Cause.** Untraced.

**Fix.** None was tried.

**Test.** None, since no test times speed.
