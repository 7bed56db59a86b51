# A gateway with a wrong clock saved its own time as each stream's `created`

Rank 3, fixed.

A tester, a model, ran a gateway three days slow, and its history checker saw that time at every coordinator. A template's date and `/tokenize` used
the same clock, as did a coordinator with a wrong one that passed requests on to another group.

**Cause.** The lane that parses a request read its own machine's clock.

**Fix.** News for a gateway carries the clock of a coordinator that serves. While the gateway's own is over `max_clock_skew_s` from that, its lanes use that one,
carried forward by their monotonic clock. News that took over 750 ms is not used for this. A coordinator whose clock is far off gives its lanes the group's time.

**Limit.** A request that comes before [a majority has told](gateway-with-right-clock-takes-a-coordinators-wrong-one.md) a starting gateway the time is dated by its own clock.

**Tests.** `TellsTheCoordinatorsTimeWhileItsClockIsFarOff`, and `test_a_wrong_clock_dates_no_stream` in `tests/cluster/test_created.py`.
