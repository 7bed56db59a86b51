# An erasure does not stop a reader that is behind at a cut-off coordinator

Rank 2, open.

It was a known limit. A reader that opened a stream before its `DELETE`, and has not yet taken all that its coordinator
holds, still gets the rest if that coordinator is cut off from the others.

An erasure needs only a majority, and cannot reach the member that is outside it. New reads there are refused, and a
reader at a connected coordinator [is cut off](bug-slow-reader-keeps-erased-stream.md).

The only sound cure is a lease: a coordinator would send nothing without fresh word from a majority, and each `DELETE`
would wait out the lease of any absent member. That would break off whole, saved answers whenever a majority is away,
for a reader who was entitled to them when it asked. It was not tried.

Test: `test_a_reader_that_is_behind_at_a_cut_off_coordinator_gets_no_more`, which is expected to fail.
