# A request can wait until `deadline_s` with no error

Rank 2, open.

A model's review of the limits found it. A request that more urgent ones of its key keep passing gets no byte. An acknowledged stream that
is passed so, is flex, or lacks cache room gets only keep-alives. So does a prompt that waits for a passed one of its team.

**Cause.** A wait is timed by the movement of the whole line, not by the waiter's own place in it.

**Fix.** None was tried. Ageing the priorities would break their promised order, and `stalled` for a paused stream would break the promise
that it gets none. An unacknowledged request could get 429 once its own place has not improved for `queue_timeout_s`, but that would fail
every low priority behind a long batch.

**Test.** Expected to fail: `ApiWaiting.ARequestThatIsAlwaysOvertakenShouldHearOfItBeforeItsDeadline`.
