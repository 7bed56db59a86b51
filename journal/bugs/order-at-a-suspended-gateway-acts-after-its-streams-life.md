# An order that waited in a suspended gateway acted after its stream's life

Rank 1, fixed.

**Found by** a tester, a model, on real processes.

**Seen.** A gateway took an order just after it lost its links, and was suspended for longer than a stream's life. A cancel then ended the key's second stream.
A keyed request, whose retry had been answered and erased elsewhere, was saved again.

**Cause.** A lane gives up an order that it has held for too long, but measured that by its monotonic clock. The coordinator sent the order back as late, and the lane dated it afresh.

**Fix.** [A sleep](../sleeping-nodes.md) holds an order up as a freeze does. It also adds to a request's age, and ages its claim on its key.

**Tests.** `Suspension.EndsACancelThatCouldReachAKeysSecondStream`, `AgesARequestThatIsSentAgain` and `DoesNotAgeALaterRequest`.
