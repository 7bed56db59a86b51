# A gateway with a wrong clock saved its own time as each stream's `created`

Rank 3, fixed.

A check by a model ran a gateway three days slow, and its history checker saw that time at every coordinator. A template's date and `/tokenize` used
the same clock, as did a coordinator with a wrong one that passed requests on to another group.

**Cause.** The lane that parses a request read its own machine's clock.

**Fix.** News for a gateway carries the clock of a coordinator that serves. While the gateway's own is over `max_clock_skew_s` from that, its lanes use that one,
carried forward by their monotonic clock. News that took over 750 ms is not used for this. A coordinator whose clock is far off gives its lanes the group's time.

**A second bug.** A request that came before [a majority had told](gateway-with-right-clock-takes-a-coordinators-wrong-one.md) a starting gateway the time
was still dated by its own clock: with 20 ms round trips, in 3 of 12 starts. So was one that came within a round of a jump. Now each verdict on the clock
names the offset between the machine's two clocks for which it holds. While none holds, `LaneTime` keeps new requests and text conversions waiting, for 3 s at most.
Reads, cancels and erasures do not wait, and `/health` fails only once a coordinator has objected for 3 s with no verdict.

Opening the port later would have held up reads, and missed jumps. Going by the monotonic clock after a jump is wrong after a suspension, which looks the same.

**Tests.** `TellsTheCoordinatorsTimeWhileItsClockIsFarOff`, and `test_a_wrong_clock_dates_no_stream` in `tests/cluster/one_ending/test_created.py`. For the second,
`GatewayLane.ItsFirstRequestWaitsForTheTime`, the two after it, and `tests/cluster/one_ending/test_gateway_time.py`.
