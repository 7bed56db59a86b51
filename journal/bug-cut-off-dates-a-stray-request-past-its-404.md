# A failed `moehub erase` on a fast clock could date a stray request past a later 404

Rank 2, partly fixed.

A tester, a model, saw it in the code, and a unit test showed it. One coordinator's clock is up to `max_clock_skew_s`
fast, and only it saves a cut-off by that clock. It dates its next request no earlier, saves that alone, and goes away.
The others answer 404 before that date, and when it returns the request counts as a retry made after the 404.

A 404 now keeps out a request with a random id whatever its date, since nobody sends such an id again. That costs nothing.

It is open for requests with an `Idempotency-Key` and those that a gateway passes on. A retry of those must be let in, and
only the date tells the two apart. Dating every 404 ahead by the skew would refuse honest retries for that long. A fix
left to try is to store the time of sending in each record, apart from its date.

Test: `StraysAfterAFailedOrder.*`, of which `ADenialShouldHoldForAKey` is expected to fail.
