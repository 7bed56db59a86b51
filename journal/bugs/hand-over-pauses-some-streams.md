# A brief hand-over between coordinators paused some streams for 3 s

Rank 3, open. It costs only time.

**Found by** a model's [check of the promises](../checking-promises.md#the-last-pass), once, with 15 workers in step on an overloaded host.

**How it shows.** Six seconds after the last fault, a coordinator found its links slow and handed its streams over. It served again 0.4 s later.
About a second after that, a few of the 40 streams paused while the others ran. Those with prompts of 400 tokens paused for up to 2.9 s, and shorter ones for less. No token was wrong.

**Cause.** Not traced. The pauses grew with the context, so the streams were probably replayed, though no worker had lost its cache.

**Test.** None. It has not been repeated.
