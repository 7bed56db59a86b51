# Some pauses are longer than required

Rank 3, open.

Models' [runs before a release](../release-runs.md) and [checks of the promises](../checking-promises.md) found them. Losses under full load paused streams for 2.6 to 3.9 s, and
an upgrade for 0.6 s. Resumed streams were silent for 2 to 3 s after many restarts, and one change of model with 60 users timed out.

**Cause.** Untraced. Two bugs that are now fixed could give such pauses: [a busy gateway's slow verdict](rare-silences-with-full-caches.md) on a lost coordinator, and
[a wait for a prompt that never started](prompt-waits-for-a-request-that-never-starts.md). The runs have not been repeated since.

**Test.** None, since no test times speed.
