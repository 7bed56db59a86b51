# A failed `moehub erase` on a fast clock could date a stray request past a later 404

Rank 2, fixed.

A review by a model saw it in the code, and a unit test showed it. One coordinator's clock is up to `max_clock_skew_s`
fast, and only it saves a cut-off by that clock. It dates its next request no earlier, saves that alone, and goes away.
The others answer 404 before that date, and when it returns the request counts as a retry made after the 404.

A 404 now keeps out a request with a random id whatever its date, since nobody sends such an id again. That costs nothing.

A retry with an `Idempotency-Key`, or of a request that a gateway passes on, must be let in. So a 404 must instead cover
whatever date the stray got. A request is now saved only with a date that a majority has heard. A member remembers one that
is ahead of its time, and a denial is dated after every such date that its majority knows.

The plan was to store the time of sending. That is by the faster clock too. And a first 404 on a fast clock dates a retry
ahead just as a cut-off does, so that a second 404 missed it: a unit test showed that as well.

**Cost.** After such a 404, a retry of that key gets 503 until the date has passed, at most `max_clock_skew_s`. A restart
forgets the dates, which matters only beside a member that is declared lost. Then every denial in the first
`max_clock_skew_s` is dated at the end of that time.

Tests: `StraysAfterAFailedOrder.*` and `Strays.ASecondDenialHoldsForARetryThatTheFirstDatedAhead`.
