# A keyed retry started a second stream while the group that had the first was up

Rank 1, fixed.

**Seen.** `test_so_is_one_that_a_new_disk_has_only_heard_of` failed in 3 of 8 runs, and in 23 of 24 on one core. It gives a group
its first key, lowers `key_groups`, restarts another group's coordinator, and sends the request again.

**Cause.** A search skips a group whose news says that it has no keys of another epoch. That news is up to 350 ms old when it is
sent (100 ms for the coordinator's state, 250 for the round), and one core restarts the coordinator in 170 ms. With 0.6 s of sleep after the first
request, 5 of 5 runs found the stream; without, 0 of 5. The new disk had nothing to do with it. `Chooser` covered this lag only for
an edit that its own lane had seen, and by counting 20 tables, which come faster than rounds. A holder that died within the lag was skipped for good.

**Fix.** Gossip carries a mark of where its sender places keys, and how long ago two placements were last known to be in use. What
a past holder said of its keys counts only if it said so `queue_timeout_s` plus 20 s after that. The mark travels in the same message as the news, so nobody
has one without the other. A coordinator that learns of a difference gossips at once. `Chooser::former_holders_` is gone.

| Option | Why not |
|---|---|
| Observe the keys afresh for each message | Shortens the lag. News that is passed on is still a round old for each hop |
| Always ask every past holder that is up | With 100 holders, each keyed request would ask 100 groups in turn |
| A group refuses keys of an epoch that it has not announced | Exact, but keyed requests get 503 while an edit spreads |

**The other way round.** A node that has the edit saves a key in its new group, and the retry reaches a node that has neither the edit nor the gossip. The first searched the key's old group
before it saved, so a majority there has seen its epoch. A member that is asked under two epochs says so for 5 s, and the retry then searches every group that is up.

**Both at once.** Two unanswered attempts, at nodes whose files differ, could each find nothing and each save. Both search the key's old group, so a search now leaves a
claim there, for as long as its request can take to be saved. An attempt that meets another epoch's claim joins a stream if it finds one, and otherwise [waits](claim-on-a-key-is-lost-or-refuses.md).

**Cost.** While cluster files differ in their holders, and for 30 s after, keyed requests ask every past holder. One that was already dead at the
edit is waited for even if it last said that it had no keys.

**Tests.** The three of `LoweredKeyGroups`, on simulated time. For the other way round, `RelayTest.AKeyIsSoughtEverywhereIfItsGroupHasJustBeenSearchedUnderAnotherEpoch`
and `StreamServiceTest.ASearchLearnsOfOneUnderAnotherEpochAtAnotherMember`. For both at once, `KeyClaims` and `RelayTest.AKeyThatAnotherEpochHasClaimedIsNotSaved`.
