# After `moehub erase`, a new request at a coordinator with a slow clock got 404

Rank 3, fixed.

A check by a model found it with one clock 2 s slow and one link cut.

**Cause.** That coordinator heard of the cut-off up to 250 ms after the order was confirmed. A request that came meanwhile
was dated before it, and so erased.

**Fix.** A request [first asks a majority](late-erase-covers-later-streams.md), and the answers carry the cut-off.

**Cost.** 17 bytes in each such question.

**Tests.** `Erasing.AMemberWithASlowClockTakesARequestJustAfterAnOrder` and
`AnUnconfirmedOrder.SparesTheStreamsOfAMemberThatMissedIt`.
