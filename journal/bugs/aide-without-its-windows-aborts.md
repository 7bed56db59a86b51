# An aide whose copy lacked its windows aborted

Rank 1, fixed.

**Found by** a model that read the engine to give it assertions. 0.13.1 has the same code. It was shown with scripted messages. Two testers, also models, later met it on real processes of 0.14.0, by killing a stream's two mirrors and 0.2 s later its primary. Their script passes with the fix.

**Cause.** A mirror catches up on the full layers first, and on the window layers last. If its primary dies in between, the copy has a length at which no step can begin.
When the next primary reached that very position and asked the mirror to join its crew, the mirror compared only the length. It took the slice, and a check in the cache stopped the worker. No wrong row was computed.

**Fix.** An aide is ready only if its copy can take a step there. Every pass now also checks that its first row has its whole window.

**Test.** `Crews.AnAideThatLacksItsWindowsTakesNoSlice`, which aborts without the fix.
