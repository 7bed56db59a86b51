# A draining gateway dropped a request whose body was still arriving

Rank 3, fixed.

**Found by** a model that tested the clients and the gateway.

**Seen.** It exited after 0.5 s, and the client got no status line.

**Cause.** A fixed wait stood for all requests that were not yet open answers.

**Fix.** It also waits while it holds any request's body, which covers parsing and a key's line.

**Cost.** A drain can take longer, up to `drain_time_s`.

**Test.** `test_a_drain_waits_for_a_body_that_is_still_arriving`.
