# A reader that was behind got no byte and no error while a majority answered late

Rank 3, fixed.

**Found in** a check by a model, with round trips of over 1.5 s between a gateway, a coordinator and its peers. 0.7.0 delivered the answer.

**Cause.** A reader that is behind goes on only with a majority's word of the last 1.5 s that its stream is kept. Later answers did not let it go on, but did put off its `stalled` error.

**Fix.** The whole pause is bounded: after `stall_timeout_s` the reader gets a resumable `stalled`, or in the middle of a large object a closed connection.

Letting a late answer count from its arrival was declined. An erasure can be confirmed just after a coordinator has answered, so word that is over 2 s old cannot keep the
promise that a reader gets nothing 2 s after an erasure. For the same reason a finished stream's reader must pause without a majority: its node cannot tell whether the
others have erased the stream. Those 2 s could be cut to none only by making every `DELETE` wait them out.

**Cost.** While round trips take over 1.5 s, a client that is slower than its answer gets it only by resuming, a piece at a time.

**Test.** `ApiBounds.AReaderThatIsBehindWaitsForAMajorityThatAnswersLateOnlyUntilItStalls`. It replaces one that required the endless wait.
