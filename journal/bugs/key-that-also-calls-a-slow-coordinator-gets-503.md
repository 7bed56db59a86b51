# A limited key that also called a slow coordinator got 503 at the sound ones

Rank 2, fixed.

**Found by** a tester that checked a record of requests, a model. With 0.9 s on each link of one coordinator, about a quarter of such keys' requests failed at the other nodes.

**Cause.** The slow node's lane takes the sound counters for silent, so they pass every want of its keys, and other lanes must insist. A lane waited 1.2 s for that after any counter had come or gone.
The slow one did so all the time, and the request's 4 s ran out. A late pass was also taken for the answer to the insisting question.

**Fix.** A request may insist 1.2 s after its own first pass. It then prefers a counter that has not let it wait, and ignores a pass.

**Cost.** Such a request still waits for up to about 3 s.

**Test.** `KeyLimitsWithASlowNodeTest.NoOtherNodeRefusesItsKeys`.
