# A list that usage had shown as refused was charged in full as well

Rank 1, fixed.

**Found by** a tester, a model, on real processes. A coordinator died just after writing a keyless list's verdict "served" to its own disk. The client got no byte, and usage showed 101 `refused_tokens`.
When the coordinator returned, it showed 132 completion tokens too.

**Cause.** A row whose save has failed still spreads. A reading took a choice for refused by the time alone, and any later "served" outranked that.

| Option | Trouble |
|---|---|
| A reading saves "refused", which outranks "served" | Another reading may show the one disk's "served" at the same moment |
| Every list takes a full vote | Another round trip before the first byte, and lists would need a trusted majority |
| **A vote that a call to serve wins at once if it is saved in time** | A refusal takes two saves and two readings, which no client waits for |

**Fix.** The verdict is decided on the ladder that a `DELETE` uses, and only the outcome counts. Nobody calls for a refusal before the time is up. So a call to serve that a majority has saved sooner needs no reading, and a list begins as quickly as before.
A reading decides each choice whose time is up, or that has such a call. So does each member, every 10 s.

The tester's script then showed the first choice as refused and the second as served. The second had no charge at the other members, and its time ran out later, since it had waited for room.
Members now also decide choices that they only hold, and all of a list's times count from its arrival.

A call near the end of its time now takes the vote instead of failing. So clocks that differ no longer refuse lists.

**Cost.** A reading can take one more save and pull, or two for a refusal. A member that lacks the record takes the vote, which needs a trusted majority. A member of 0.14.0 still writes "served" directly.

**Tests.** `ListVerdictsOfAChoice.*` and `AnyListVerdict`.
