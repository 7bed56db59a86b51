# One key's priorities starved other keys' prompts

Rank 2, fixed.

A model that tested the cluster under load found it. Beside a busy key with a few prompts of priority 1, another key's short prompts got no
token while 480 later ones were answered.

**Cause.** A prompt lent its turn to a more urgent one of its key, but kept it, and so lent it for ever.

**Fix.** The two swap turns, and a prompt that has begun keeps its own. So a turn serves one prompt.

**Cost.** An urgent prompt no longer takes the turn of one that has begun.

**Test.** `FairWaits.OneKeysPrioritiesDelayNoOtherKey`.
