# Scored prompts got `stalled` while they queued for a split head

Rank 3, fixed.

A model that tested the cluster under load found it. Over half of 400 failed, although the head worked without a break.

**Cause.** Only finished pieces counted as movement of the line, and their layers were long done.

**Fix.** For a scored prompt, any finished score counts too. A stream that waits for its grammar's mask also gets keep-alives; no test shows
that case.

**Test.** `FairWaits.ScoredPromptsAreKeptAliveWhileASplitHeadScoresOthers`.
