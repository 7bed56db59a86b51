# Keyed background requests that were refused kept their key's slots, and locked its user out

Rank 2, fixed.

A check by a model found it, with a key of three streams and a dead group. After three 503s the key got 429 for every request.
The fix of [the stall that freed a slot](stall-frees-background-streams-slot.md) caused it, and it was never released.

**Cause.** A background stream keeps its slot after an error, until the API lane has heard of its end. A keyed request that was
refused unsaved counted as such a stream, and only its dead group could have said that it did not exist.

**Fix.** The slot is kept only if the stream was opened or the request's outcome is unknown.

**Cost.** None.

**Test.** `ApiBounds.ARefusedBackgroundRequestKeepsItsSlotOnlyIfItMayBeSaved`.
