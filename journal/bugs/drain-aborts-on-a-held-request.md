# A draining node aborted on a background request that it had not yet sent

Rank 1, fixed.

**Found by** the simulator. The process stopped at a broken invariant; no token was lost.

**Cause.** A drain interrupts each request that is kept only because its stream counts against a key. One whose client had left while it was still in line
had no such step in the table of stages. Nor had one that was held for another node's word.

**Fix.** A request may be interrupted at every stage on its lane. One that is still in line when its client leaves is now dropped, where it used to run unread.

**Test.** `RelayTest.ARequestThatIsNotYetSentCanBeInterrupted`.
