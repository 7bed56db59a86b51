# A stream whose last token was held back skipped its check

Rank 1, fixed.

**Found by** a model that read the code, and shown by a unit test. Another model showed it on real processes of 0.14.0, in 3 of 3 runs.

**Cause.** A choice of a list keeps its last token in its driver's memory until the list can be answered, which can take minutes. The driver then saves that token without a hub.
So a stream that was unfinished at a conviction could finish later with wrong tokens.

**Fix.** News of a conviction makes the driver forget those tokens. The stream then goes to a hub, which checks it.

**Test.** `WrongTokens.AfterAConvictionAStreamWhoseLastTokenIsHeldBackGoesToAHubAgain`.

**A race was left.** A model that had not written the fix showed it on real processes, in one run of ten: two lists were answered with a wrong choice 0.6 s after the conviction.
A hub that was in the middle of a turn made a last token from old rows, and the driver got it just after forgetting the others. Now a driver keeps no last token of a start that is older than the news.
`WrongTokens.ALastTokenThatCrossesTheNewsOfAConvictionIsNotKept` fails without that.

To repeat it, give a cluster one coordinator, two spans and a head of 2^24 weights, so that its hubs are busy drawing. Run one worker as `moehub_bad_core` with `MOEHUB_SPOIL_ONE_IN=2` and `MOEHUB_SPOIL_ALL_ROWS=1`.
Then send 24 keyed lists at once, with `n` 64, `max_tokens` 1, `store` false and shared prompts of 257 tokens.
