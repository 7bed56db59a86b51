# A `DELETE` that no majority saved gave open readers `stream_not_found`, and the stream lived on

Rank 1, fixed.

A check by a model sent a `DELETE` to a coordinator that had just been cut off. It got 503, but that coordinator's readers
were told for good that the stream was gone, while the others went on serving it.

**Cause.** The erasure drops the member's own copy at once. [An earlier fix](unconfirmed-delete-gives-404-while-stream-lives.md)
made only new reads wait for a majority.

**Fix.** A member whose copy is dropped by a user's erasure has a majority save that erasure before it tells its readers.
If it cannot, they get a resumable `unavailable`. This is done where readers learn of any dropped copy, so it also covers
`moehub erase`, an erasure that came from a peer, and a cancel that is waiting.

**Cost.** Those readers hear one commit later.

**Tests.** `StreamServiceTest.AReaderIsNotToldOfAnErasureThatNoMajorityHasSaved` and
`StreamServiceTest.NorOfOneThatCameFromAPeer`.
