# A request at a waking machine was dated in the past

Rank 2, fixed.

A check by a model sent a request to a coordinator as its machine woke from a suspension of 45 s. It was acknowledged, failed
at once with `deadline_exceeded`, and expired early.

**Cause.** The coordinator had not heard its peers yet, and dated the request by the time that it remembered. They took any
date that had not expired.

**Fix.** Peers ignore a request that is dated more than `max_clock_skew_s` plus 3 s ago, so it gets 503. The first fix allowed
79 s by default, and that check's case still failed.

A shorter suspension can still take its length off such a request's life, like any clock that is within `max_clock_skew_s`.

**Cost.** Members whose times differ by more than that refuse each other's new requests.

**Test.** `DoubtedTime.ARequestThatWasDatedBeforeASuspensionShowedIsNotSaved`.
