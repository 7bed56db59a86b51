# A new group that had served users stopped serving them when another group died

Rank 2, fixed before any release had it.

With keys, two new groups were healthy and had answered. One was killed half a second after the start, and the other then gave 503 to every user. It showed once in CI,
and in 3 of 48 starts that were killed at once.

**Cause.** An empty disk is in doubt until its node has been vouched for as of a later time. The doubt was dated when the disk was first looked at, but users were served on any vouch,
also one from just before that. The next round of gossip would have ended the doubt.

**Fix.** What a disk lacks at a start, it had lost before the process began, so the doubt is dated then, and no earlier vouch is taken. A node that has served a user can therefore vouch. None of 144 starts failed afterwards.

**Tests.** `NewGroup.ThatHasServedUsersGoesOnWithoutTheOthers` and `NewGroup.TakesNoVouchFromBeforeItsStart`.

The first form of that fix made gateways refuse earlier vouches too, though they have no disk to doubt. CI then caught a gateway whose first `/health` was 503. A gateway now takes any vouch,
and keeps its first clients in the backlog until it has one, as it does for its first news: `test_a_gateway_is_healthy_from_its_first_answer`.
