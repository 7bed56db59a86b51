# One coordinator with a delay of a second gave limited keys 503 at the others

Rank 3, fixed.

**Found by** an independent tester that checked a record of requests, a model. About 6% of such requests failed.

**Cause** After a second a lane calls a counter silent, and waits 50 ms before it asks again. The late answer came within those, was ignored, and ended the silence.
So the same counter was asked again, until the request's time was up.

**Fix** A counter that has let a request wait that long counts as having passed it.

**Cost** None.

**Test** `KeyLimitsTest.ACounterWhoseAnswersComeJustTooLateRefusesNobody`.
