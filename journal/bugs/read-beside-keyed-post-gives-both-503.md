# A read beside a keyed request makes both get 503

Rank 3, open.

**Found by** the last history tester, a model, with no fault. A `GET` of an id that no coordinator holds came about one round trip after its keyed POST, at the same coordinator.
Both waited 3 s and got 503. Nothing is lost, and the next try works. 0.8.0 has it too.

**Cause.** The read's question makes the peers refuse every request for that id that was sent earlier. The request then takes the opening over, so its own coordinator notes no such denial,
and never sends it back for a new date. The peers ignore its questions.

**Fix left to try.** Have a peer say that a question is too late, and send the request back. None was built.

**Test.** `StreamServiceTest.AReadJustAheadOfAKeyedRequestShouldNotKeepItOut` is expected to fail.
