# A reader that is behind gets no byte and no error while a majority answers late

Rank 3, open.

**Found by** the tester of the last fixes, a model, with round trips of over 1.5 s between a gateway, a coordinator and its peers. 0.7.0 delivered the answer.

**Cause.** A reader that is behind goes on only with a majority's word of the last 1.5 s that its stream is kept. Later answers do not let it go on, but do put off its `stalled` error.

**Left to try.** Let an answer count for a while from its arrival, or bound the whole pause.

**Test.** None yet.
