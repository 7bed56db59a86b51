# On slow links, aides refused a prompt's last slice

Rank 3, fixed.

**Found by** a model that read the engine to give it assertions. 0.13.1 has the same code.

**Cause.** A prompt's short tail goes with the piece before it, so a piece can be half as long again as usual. On slow links a lead plans all of it as one slice.
Its aides took any slice over the usual length for malformed. The lead lost that round, computed the rows alone, and led no crew for 100 ms or more.

**Fix.** Aides have [the same limit as a pass](one-prompt-aborts-every-worker-in-step.md).

**Test.** `Crews.AidesTakeAPieceWithItsTailAsOneSliceOverSlowLinks`, in which the slice was given up before the fix.
