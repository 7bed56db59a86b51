# A gateway left two slow coordinators for a dead one, and gave 503

Rank 3, fixed. 0.13.1's gateway has it too.

**Found by** one failure of `test_a_trial_of_this_release_rolls_all_the_way_back[mixed-1]` on an overloaded host, which a model traced.

**How it showed.** The traceback was lost, but the logs and the store were not. All 368 saved answers equalled the reference. Two keyed requests had never been saved.
Both were sent while a coordinator was being restarted and the other two took over a second for single tokens. So the error that they got is inferred.
With one coordinator stopped and 1.1 s added to each sync of the others, some new requests got "no coordinator of group 0 can be reached from here" after 3 s, also with 0.13.1 alone.
Freezing all processes for as long gave no error.

**Cause.** A gateway takes requests away from a coordinator that is silent or makes no tokens, and sends each to one that it has not tried. With slow disks the two live ones take turns in looking worse, so the dead one came third.
When that failed and the request was 3 s old, it was refused, though neither live one had refused it.

**Fix.** A request that has left a slow coordinator gets one more look at the whole group. Once it is 3 s old, it no longer leaves a slow one for one that is doubted, which also bounds its wait.

| Gateway | Stalls of 4.5 s, under 10 users | Refused requests |
|---|---|---|
| Before | 7 | 9 |
| With only the second rule | 7 | 2 |
| With both | 16 | 0 |

**Limit.** That test runs 0.13.1's gateway throughout, so a disk that stalls for 3 s can still fail it.

**Tests.** `RelayTest.ARequestGoesBackOnceToASlowCoordinatorIfTheOthersFailAfterItsWait` and `RelayTest.ARequestThatHasHadItsWaitLeavesNoSlowCoordinatorForADeadOne`.
