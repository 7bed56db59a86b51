# Paused flex prompts that shared a start got `stalled`

Rank 3, fixed.

A model that tested the cluster under load found it. Of four flex requests with one document, the first got keep-alives while people took
all capacity, and the others `stalled`.

**Cause.** Three places in a hub sent keep-alives, each for the waits that it knew. A prompt's followers heard only of pieces that came
back, not that the budget held it.

**Fix.** One sweep of the hub decides which streams are only waiting their turn, and tells both their readers and their followers.

**Test.** `FairWaits.TheFollowersOfAPromptThatTheBudgetHoldsAreKeptAlive`.
