# A keyed retry got 409 as a group was removed

Rank 3, fixed.

**Found by** the simulator, in 1 of 1,800 seeds of `--changing-groups`, once its nodes' clocks had different phases. No release had it.

**Showed.** A key's stream was in group 1. Its retry, with the same body in another spelling, was searching for it when the node learned that group 0 had been removed. It got 409 for a reused key.

**Cause.** The question for a removed group is put to the node's own group, with the removed group's number still in the id. Group 1 compared whole ids, and so took the retry's own stream for another request's.

**Fix.** Ids that differ only in their group count as one request.

**Test.** `OneKey.AQuestionForARemovedGroupDoesNotTakeItsOwnStreamForAnotherRequest` fails without the fix.
