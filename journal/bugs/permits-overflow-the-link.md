# Permits with long texts overflow a link, and all of its streams stop

Rank 2, fixed.

**Found by** reading the code, and then on real processes: new coordinators, two workers of 0.13.1, and 1,000 streams with a penalty that share a prompt of 30,000 tokens.

**Showed** After one worker was killed, no token came again, and `net.queue_overflow` rose six times a second. Coordinators of 0.13.1 made 25,000 tokens a second.

**Cause.** The [permit](../runners-draw.md) of a stream with penalties holds its whole text. The hub sent a new one with each step that followed a draw of its own. That is every step
if the runner is of 0.13.1 or lacks the head's file, and can be if masks are late. One batch's permits came to over 32 MB, which breaks the link. The streams recovered together, and broke it again.
With runners that draw, only a failover sends many permits at once, and two tries with 700 and over 1,000 such streams did not overflow.

| Option | Price |
|---|---|
| Send counts of distinct tokens instead of the text | Smaller for long texts, but still without a bound for a batch |
| Tell the runner each token that the hub draws | Needs an answer that says whether it holds the permit, which 0.13.1 does not give |
| **Send a permit or a mask only while the link has room, and repeat a long permit seldom** | The hub draws for a stream meanwhile: at most one step for each 1,024 tokens of text, once the link is free |

**Tests.** `LargePermits.*` bound the bytes of one poll and of the mean step.
