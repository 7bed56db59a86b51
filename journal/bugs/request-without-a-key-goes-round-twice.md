# A request without a key went round an overloaded group for over a minute

Rank 3, fixed.

**Found by** CI's seeds: `--long-faults`, 2783053320, on 4f7ccd96.

**Seen.** A gateway took a request to five coordinators in turn. Each queued it, refused it or sent it back as late. One had been slow, so the gateway then began a second round. The client had neither an answer nor an error for 60 s.

**Cause.** `Relay::has_gone_round` bounded only requests that rest on a key's claim.

**Fix.** It bounds every request and read that is not yet open: after 9 s for each coordinator, it is not sent again. Cancels and erasures are as before.

**Cost.** Such a client gets its 503 or 429 sooner, where one more try might have been served.

**Test.** `RelayTest.ARequestWithoutAKeyGoesRoundNoLongerThanOneWithAKey`.
