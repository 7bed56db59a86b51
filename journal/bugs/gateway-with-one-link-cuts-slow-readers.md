# A gateway that reached only one coordinator could not give a slow client a large answer

Rank 2, fixed.

A check by a model cut a gateway from two coordinators of a healthy group. A slow client got part of an answer, then
silence, and then a closed connection. No release had this code.

**Cause.** [A reader that is behind](known-11-erasure-misses-readers-at-cut-off-coordinator.md) is sent more only on a
majority's word that its stream is kept, and the API lane asked for that only over its own links.

**Fix.** When a question goes unanswered, the lane has each coordinator that it reaches pass the next ones to its peers,
and their answers back. The same holds for a coordinator that serves another group's stream.

A busy cluster could have cut off such a reader too, if every answer took over 1.25 s. Now the reader goes on as soon as a
fresh answer arrives, and is cut off only [after `stall_timeout_s`](late-majority-pauses-reader-for-ever.md).

**Cost.** While answers take over 1.5 s, a reader that is behind waits. Sending on older word would break the promise that
it gets nothing 2 s after an erasure.

**Tests.** `test_a_gateway_that_reaches_one_coordinator_serves_a_reader_that_is_behind` and
`ApiBounds.AReaderThatIsBehindWaitsForAMajorityThatAnswersLateOnlyUntilItStalls`.
