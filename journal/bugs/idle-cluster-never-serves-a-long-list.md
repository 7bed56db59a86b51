# An idle cluster refused a long streamed list on every try

Rank 3, fixed.

A check by a model found it, with 100 prompts of 1,300 tokens on two cores. The cluster computed most of the list,
threw it away, and said "try again".

**Cause.** Each choice has its own time limit in the queue, and the first to reach it fails them all.

**Fixed for unstreamed lists.** A choice that is refused for lack of room waits on its API lane, and asks again when another
choice of its request opens or ends. So does one of unknown outcome, under the same id. The list is refused only when none of
its choices is left at a coordinator, and none has got on since. It can so wait for longer than `queue_timeout_s`.

**Fixed for streamed lists.** Such an answer begins only once all its choices are saved, so for it an endless wait
[was silence](streamed-choices-silent-until-cache-room.md). Its choices now wait in the same line for up to `stall_timeout_s`, which is as long as
0.7.0 let a saved choice wait for cache room. Each is still saved only with room, by normal admission.

The API lane compares the cluster's count of streams with the list's own. While the list is all that runs, a choice that asks again needs room for only one
copy of its cache, and may take a mirror's, which is then a sibling's. So an idle cluster runs as many at once as 0.7.0 did. A list that was alone and still
runs out of time gets a 429 that names the limit; a 400 there [was undone](servable-streamed-list-gets-final-400.md). A request that is larger than the caches gets 400.

**Cost.** A streamed list can wait 30 s for its status line, and its choices may run without mirrors. Beside other streams, a list that fits only without
mirrors gets 429, where 0.7.0 took the others' mirrors for it. A list that never fits gets 429 every time; the message says how many choices ran.

**An earlier attempt.** Once one choice had room, the others were saved with no room and no reader, so that the answer could begin. The
API lane resumed each when another had ended. A drain [cut such a list](drain-cuts-streamed-list.md), and one that came at a
busy moment [stayed serial](streamed-list-stays-serial-until-its-deadline.md). So a turn was let through a drain, and one
waiting choice at a time also queued for room. Checks then found four more:

- Turns of unequal size [overfilled the caches](resumed-choices-overfill-caches-and-stall.md).
- The queued choice [held up small requests](queued-choice-holds-up-small-requests.md).
- It and the next turn [took the same room](queued-choice-and-turn-take-the-same-room.md).
- Behind a gateway, a drain [still cut the list](drain-cuts-streamed-list-behind-gateway.md).

**Why it was undone.** Five of those six were of rank 2. They broke off answers that had been acknowledged, or held up other
requests, where this bug is an explicit refusal before anything is acknowledged. None was released.

Saving all choices with readers, as 0.7.0 did, was declined: they take other streams' mirrors' room, and stall after 30 s.

**Tests.** `test_a_streamed_list_longer_than_the_queue_is_served`, `test_a_streamed_list_that_fits_only_without_mirrors_is_served_by_an_idle_cluster` and `ApiStreamedList.*`. For unstreamed lists,
`test_a_list_longer_than_the_queue_is_served`, `ApiBounds.AListIsRefusedOnlyIfNoneOfItsChoicesGetsOn` and
`ApiBounds.AChoiceOfAnUnstreamedListThatMayBeSavedIsAskedForAgainUnderItsId`.
