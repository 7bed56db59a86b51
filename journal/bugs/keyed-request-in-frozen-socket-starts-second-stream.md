# A keyed request that waited in a frozen coordinator's socket started a second stream

Rank 1, fixed.

A model read it in the code, and a cluster test showed it. The client sent the request again elsewhere. That stream
expired and was forgotten, and the coordinator then woke and ran the first copy under the same id.

**Cause.** A request was dated when the node passed it on, however long the node had had it.

**Fix.** The kernel says how long ago the request's bytes came, and an API lane adds any time for which it was itself
frozen afterwards. A keyed request gets 503 if that is over 9 s and its client has left, or over the deadline plus 9 s in
any case. The second limit also holds for a cancel or a `DELETE`, which could have hit a later stream of the same key.
Gateways do the same. Time in the queue for parsing counts too, since it makes a request as old. A client that has closed
its sending side cannot be told from one that has left, so it too gets the 503, and can retry.

**Cost.** Two system calls for each request.

**Tests.** `test_requests_that_waited_in_a_frozen_coordinators_sockets_do_nothing` and
`ApiBounds.AKeyedRequestIsNotSentAgainAfterALongFreeze`.
