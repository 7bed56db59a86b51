# A streamed list got silence for ever if an outage came while some of its choices waited

Rank 2, fixed.

A check by a model found it. The fix of [the long list](idle-cluster-never-serves-a-long-list.md)
caused it, and it was never released.

**Cause.** A waiting choice asks again only when another opens or ends, and a stall is neither. The stalled choices could not
tell the client, since a streamed answer begins only once all its choices have.

**Fix.** A choice that is refused or ends badly fails those that have not opened, and the client gets that error as the
status.

The choices of a streamed list [no longer wait](streamed-choices-silent-until-cache-room.md) past the queue's limit at all.

**Cost.** None.

**Test.** `ApiBounds.AStreamedListThatHasNotBegunTellsOfAChoiceThatFails`.
