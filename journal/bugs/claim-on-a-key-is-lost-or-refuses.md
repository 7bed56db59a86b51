# While groups changed, one Idempotency-Key got 503 or two streams

Rank 1, fixed.

**Found by** the independent check: in 7 switches of model, 3 keys had a 503 for some of their simultaneous attempts. The second streams were found by reading.

Nodes whose files differ give a key different ids. Each attempt searches first, and leaves a claim in memory at each group that it asks.

| Cause | Fix |
|---|---|
| An attempt that met a rival's claim was refused | It searches again until it finds the stream or no rival, for `stall_timeout_s` |
| Two that wait could renew half of the claims each for ever | A loser withdraws its claims and only looks, at random intervals. Each claim has its own number, since attempts with one id must not withdraw each other's |
| A restart lost the claims | A member sends its claims to each peer that starts or returns |
| Only the lower group decided between two attempts, so that one would win. Its claims were then the only ones that counted | An attempt needs every group that it asks. Both may lose at first |
| A request that was sent back, or on to another coordinator, got a new date and outlasted its claim | Its date is at most 6 s after its search began, and a claim lasts that much longer. If it is late, it searches again |
| A flex request, or one that waited for a slot, kept its old group but took the new epoch. That hid its stream from retries | It takes the epoch of a cluster whose only holder is its group, and asks the new holders |
| A node that is cut off from gossip did not know which other group to ask | A group remembers where other epochs' searches were to save, for a stream's life, and its answer names those groups |

| Option | Why not |
|---|---|
| Save each claim | A second commit for every keyed request, for an edit that is rare. A node with the old file cannot know when to begin |
| A member that has just started lets nobody claim | With a peer away, keyed requests would stop for 28 s, as in every rolling upgrade |
| The loser saves under the winner's id | No wait, but the vote between attempts would have to choose between two models |
| Search again whenever the search is 6 s old | Written first. Each search forgets which coordinators have refused, and a search of many distant groups would never be fresh |

**Two cases that 0.12.0 left.** A model that checked clients' histories showed both on real processes.

| Case | Cause | Fix |
|---|---|---|
| All of a group's coordinators stop at once, and a retry comes through a node with the old file and no gossip | Where other epochs' searches were to save was only in memory | It is a row of the ledger (`KeyTargets`). A member answers such a search only once its own disk has the row |
| An attempt is saved on one coordinator alone, which returns after the retry has been saved under another id | The vote would choose a candidate however old | For a stream's life after keys have moved, a member takes no copy of a candidate whose claim has lapsed, and has it denied. One that reached a majority in time is found by every search |

For the second, searching again before opening an old candidate was declined: the vote accepts it with no reader, and the control lane would need every group. Nor may the holder just drop it, since its copy holds a promise.
The rule applies only after keys have moved, because a denial needs current members. Otherwise a power cut with one member lost would block the keys that were in flight.

They cost a guarded commit every 15 s while keyed requests come. The first search for another group after a quiet spell waits 40 ms. After a change, a lapsed attempt's key gets 503 while its holder is up and another member is away.

**Beside 0.11.0.** It ignores the claims that it is sent, takes a withdrawal for a claim, and answers a rival with 503. Both releases give a key one id, so an upgrade alone makes no rivals.

**Tests.** `test_attempts_that_race_at_nodes_whose_files_differ_all_get_one_stream`; four of `KeyClaims`, from `EachGroupThatTwoAttemptsAskKeepsTheSecondOut` on; and seven of `RelayTest`, from
`AKeyIsSoughtWhereItsGroupSaysThatOthersHavePutKeys` on.
For the last two cases, four of `KeyClaims` from `AGroupThatStopsWholeStillTellsWhereAnotherEpochPutKeys` on, and `moehub_sim --changing-groups`.
