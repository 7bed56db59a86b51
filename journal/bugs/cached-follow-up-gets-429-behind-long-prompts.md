# A conversation's cached next turn got 429 behind long prompts

Rank 3, fixed.

A model that tested the cluster under load found it. A turn with 88 tokens to compute was refused, while a new prompt of 1,000 was answered.

**Cause.** Admission went by a prompt's whole length, since its cached part was known only afterwards.

**Fix.** While long prompts are kept waiting, the coordinator asks its hubs how much of each is cached, guests' too, and queues it by the
rest.

**Cost.** Such a turn waits for the coordinator's next tick and one round trip.

**Test.** `QueueWaits.APromptThatIsMostlyCachedPassesLongOnes`.
