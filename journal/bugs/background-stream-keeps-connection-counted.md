# Closed connections stayed counted while their background streams ran

Rank 2, fixed.

A check by a model found it. After 64 background responses of a key with `--max-streams`, a node with
`max_connections = 64` refused everybody.

**Cause.** The reader that holds the key's slot kept the connection object, which gave its place back only when destroyed.

**Fix.** The place is given back when the socket closes.

**Cost.** None.

**Tests.** `test_closed_connections_do_not_count_while_their_background_streams_run` and
`ListenerTest.AnExchangeThatIsKeptReachesNoLaterAnswerAndHoldsNoPlace`.
