# An idle cluster computed most of a long list, threw it away, and said "try again"

Rank 3, partly fixed.

The clients tester, a model, found it, with 100 prompts of 1,300 tokens on two cores.

**Cause.** Each choice had its own time limit in the queue, and the first to reach it failed them all.

**Fix.** A choice that is refused for lack of room waits on its API lane, and asks again when another choice of its request
opens or ends. The list is refused only when none of its choices is left at a coordinator, and none has got on since.

**What remains.** A streamed list still gets 429, since [its wait was silence](bug-streamed-choices-silent-until-cache-room.md).
`test_a_streamed_list_longer_than_the_queue_is_served` shows that, and is expected to fail.

**Cost.** An unstreamed list can wait for longer than `queue_timeout_s`, as long as it makes progress.

**Tests.** `test_a_list_longer_than_the_queue_is_served` and `ApiBounds.AListIsRefusedOnlyIfNoneOfItsChoicesGetsOn`.
