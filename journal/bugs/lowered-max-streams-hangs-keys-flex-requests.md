# Lowering a key's `--max-streams` hung all its flex requests

Rank 2, fixed.

A model that tested the cluster under load found it. A flex request with `n: 4` was waiting when the limit fell to 2. It and all the key's
later flex requests got no answer.

**Cause.** Its choices were compared with the limit only on arrival, and only the first of a key's line asks for slots.

**Fix.** `SlotLines` compares them at each refusal, and answers 400 as it would have on arrival.

**Test.** `ApiWaiting.AListThatALoweredLimitShutsOutLeavesItsKeysLine`.
