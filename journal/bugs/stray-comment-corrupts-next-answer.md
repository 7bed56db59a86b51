# A revoked key's finished answer wrote into its connection's next answer

Rank 1, fixed.

A check by a model found it. A key with `--max-streams` streamed a background request and was revoked. Its
answer ended properly, but `: computing` comments then came before the status line of the next request on that
connection, which behind a proxy is another user's.

**Cause.** The reader outlived its answer to hold the key's slot, and its `HttpExchange` was the connection itself. Nothing
tied a write to one request.

**Fix.** Each request gets an exchange of its own, which drops whatever is sent after its answer's end. A reader that has
answered also ignores later messages, and lets go of its request and tokens.

**Cost.** One small allocation for each request.

**Tests.** `ListenerTest.AnExchangeThatIsKeptReachesNoLaterAnswerAndHoldsNoPlace` and
`ApiBounds.WritesNothingAfterTheEndOfAnAnswerWhoseStreamGoesOn`.
