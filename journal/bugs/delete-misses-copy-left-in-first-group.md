# DELETE missed the copy that a moved request had left in its first group

Rank 2, fixed.

A check by a model read an erased prompt under the id that the request had had in a group without a majority.

A request whose outcome was unknown moved to another group, and nothing remembered the first.

Such a request now stays, and the client gets `outcome_unknown` with its id. A request still leaves a dead group, since
the relay can now tell that it never left this process. The cost is a 503 for requests that are in flight just as their
group fails.

Test: `RelayTest.ANewStreamStaysInAGroupThatMayHaveSavedIt`.
