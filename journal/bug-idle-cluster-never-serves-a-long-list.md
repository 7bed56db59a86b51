# An idle cluster refuses a long streamed list on every try

Rank 3, open.

The clients tester, a model, found it, with 100 prompts of 1,300 tokens on two cores. The cluster computed most of the list,
threw it away, and said "try again".

**Cause.** Each choice has its own time limit in the queue, and the first to reach it fails them all.

**Fixed for unstreamed lists.** A choice that is refused for lack of room waits on its API lane, and asks again when another
choice of its request opens or ends. So does one of unknown outcome, under the same id. The list is refused only when none of
its choices is left at a coordinator, and none has got on since. It can so wait for longer than `queue_timeout_s`.

**What remains.** A streamed answer begins only once all its choices are saved, so for it that wait
[was silence](bug-streamed-choices-silent-until-cache-room.md). It gets 429 unless all its choices find room at once. Its client
must ask for fewer, or not stream.

**The attempt.** Once one choice had room, the others were saved with no room and no reader, so that the answer could begin. The
API lane resumed each when another had ended. A drain [cut such a list](bug-drain-cuts-streamed-list.md), and one that came at a
busy moment [stayed serial](bug-streamed-list-stays-serial-until-its-deadline.md). So a turn was let through a drain, and one
waiting choice at a time also queued for room. Testers then found four more:

- Turns of unequal size [overfilled the caches](bug-resumed-choices-overfill-caches-and-stall.md).
- The queued choice [held up small requests](bug-queued-choice-holds-up-small-requests.md).
- It and the next turn [took the same room](bug-queued-choice-and-turn-take-the-same-room.md).
- Behind a gateway, a drain [still cut the list](bug-drain-cuts-streamed-list-behind-gateway.md).

**Why it was undone.** Five of those six were of rank 2. They broke off answers that had been acknowledged, or held up other
requests, where this bug is an explicit refusal before anything is acknowledged. None was released.

A cure must give each turn its room through normal admission. A resume asks for no room, so counting choices on the API lane
cannot stand in for that. A waiting turn must also not have room kept for it that only its siblings can free, and must outlast a
drain. Saving all choices with readers, as 0.7.0 did, was declined: they take other streams' mirrors' room, and stall after 30 s.

**Tests.** `test_a_streamed_list_longer_than_the_queue_is_served` shows it, and is expected to fail. For unstreamed lists,
`test_a_list_longer_than_the_queue_is_served`, `ApiBounds.AListIsRefusedOnlyIfNoneOfItsChoicesGetsOn` and
`ApiBounds.AChoiceOfAnUnstreamedListThatMayBeSavedIsAskedForAgainUnderItsId`.
