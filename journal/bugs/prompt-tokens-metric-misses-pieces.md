# The count of computed prompt positions missed whole pieces

Rank 3, fixed.

A Granite prompt of 1,792 tokens raised `moehub_group_prompt_tokens_total` by 1,664 for good in 1 of 10 runs, with no
fault but busy cores.

**Cause.** A hub counted a piece when its answer came. When a runner is slow to answer a check, the hub gives up the pieces on their way and
asks the runners what they have. They have finished those pieces, so the stream goes on after them, and nobody counted them.

**Fix.** Going on from a later position counts the rows that were sent and are skipped. Then 30 of 30 runs gave 1,792.

**A wrong guess.** The first suspect was delay, since the counter is sampled. That is real too: right after the answer it lacked one or two
pieces in every run, and had them 80 to 140 ms later. Read it half a second after the work.

**Test.** `Prefixes.APromptsPositionsAreAllCountedThoughTheAnswersToItsPiecesAreLost`, which counts 1,280 without the fix.
