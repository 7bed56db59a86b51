# A gateway's first keyed request waited its turn, and was sent to the back

Rank 3, fixed.

Found in a check by a model. No release had it: [another fix](fast-gateway-clock-makes-404-not-final.md) brought it in.

**Cause.** A lane that does not know a coordinator's time sends a request undated, to be sent back with the time. The date was looked at only after the queue.

**Fix.** An undated request is sent back as it arrives.

**Test.** `test_a_gateways_first_keyed_request_keeps_its_turn`, in `tests/cluster/one_ending/test_keyed_retries.py`.
At first the test waited for the status to count one queued request, and failed now and then, since that could be a stale count of the running one.
