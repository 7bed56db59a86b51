# A read beside a keyed request makes both get 503

Rank 3, fixed.

**Found in** a check by a model, with no fault. A `GET` of an id that no coordinator holds came about one round trip after its keyed POST, at the same coordinator.
Both waited 3 s and got 503. Nothing was lost, and the next try worked.

**Cause.** The read's question makes the peers refuse every request for that id that was sent earlier. The request then takes the opening over, so its own coordinator notes no such denial,
and never sends it back for a new date. The peers ignored its questions.

**Fix.** A peer keeps its denials by the session that asked, and does not hold them against that session. The asker notes a denial itself whenever it
tells a client, and checks that before it saves. After a restart it has a new session, so the peers' denials count against it again.
Having peers say "too late" would also work, but needs a new way back through intake and costs the request a round trip.

**Test.** `StreamServiceTest.AReadJustAheadOfAKeyedRequestDoesNotKeepItOut`, which was expected to fail, and now wants both readers served.
