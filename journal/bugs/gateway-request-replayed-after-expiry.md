# A paused coordinator ran a gateway's abandoned request after its stream had expired

Rank 1, fixed.

A check by a model found cancelled, expired streams running again once a frozen coordinator woke.

The request had waited in its socket. It was dated on arrival, so the peers took it for a client's retry, and their
tombstones gave way.

An erasure now gives way to nothing. For pauses that outlast it, a request carries the time of its sending, and one that
is too old when it would be saved is sent back. Only a relay whose client still waits sends it again. That also corrects
a gateway's wrong clock, for one round trip. Cancels and erasures are dated in the same way. Dating the stream itself by
the gateway was declined, since a wrong date would shorten its life.

Test: `test_a_gateways_abandoned_requests_revive_no_expired_stream`,
`Expiry.ARequestIsLateOnceItIsOldOrItsIdHasBeenDenied` and
`RelayTest.ARequestThatCameTooLateIsSentAgainOnlyWhileItsReaderWaits`.
