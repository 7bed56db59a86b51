# An erasure did not stop a reader that was behind at a cut-off coordinator

Rank 2, fixed.

It was a known limit. A reader that opened a stream before its `DELETE`, and had not yet taken all that its coordinator
held, still got the rest if that coordinator was cut off from the others.

**Cause.** The API lane asked only its own coordinator which streams were erased, and took silence for "none".

**Fix.** It asks every coordinator of the group, and sends a reader that is behind nothing more unless a majority has said
within 1.5 s that the stream is kept. The connection pauses even in the middle of a large piece. A 404 takes a majority
too. This covers a gateway that is cut off as well.

It was thought that each `DELETE` would have to wait out this lease. It need not, since a reader at a connected
coordinator [is also cut off a moment later](slow-reader-keeps-erased-stream.md), and not at once.

**Cost.** Without a majority, a reader that is behind pauses like any other, and gets a resumable `stalled` after 30 s.

**Tests.** `test_a_reader_that_is_behind_at_a_cut_off_coordinator_gets_no_more` and
`test_a_reader_that_is_behind_gets_the_rest_when_the_majority_is_back`.
