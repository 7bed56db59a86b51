# A reader that was behind got an erased stream to its end

Rank 2, fixed.

A check by a model found it. A client opened a finished 9 MB stream, read nothing until after its `DELETE`, and
then got all of it.

**Cause.** The control lane hands an ended stream to the API lane and forgets the reader. And any error waited behind the
tokens that the lane held.

**Fix.** Four times a second an API lane asks which of the streams that it still holds are erased. Their readers get
`stream_not_found` at once. If a large piece is half sent, the connection is closed instead. Keeping such readers
registered at the coordinator was declined, since a gateway would have to move them at each failure.

Expiry does not cut a reader off. It opened the stream in time, and with `"store": false` it would lose its answer for
being slow. [A later erasure does](erase-misses-slow-reader-of-expired-stream.md).

**Cost.** None unless a reader is behind.

**Tests.** `test_a_reader_that_is_behind_is_cut_off` and `ApiBounds.AnErasureDropsTheTokensThatAClientHasNotTaken`.
