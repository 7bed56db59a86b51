# A choice that waited for its turn was sent after its erasure

Rank 2, fixed.

A check by a model found it. A streamed list had a long prompt and a short one, and a keyed retry joined it. The short one was erased. Its text came 22 s later, with the
long one's first token, and only then the error. 0.8.0 has it too.

**Cause.** Each choice's first chunk must follow that of the one before, so the merger of choices held a later one's first piece. Nothing took that text back, and the
error that cuts a reader off queued behind it. A choice that was complete in that piece counted as answered, and got no error at all.

**Fix.** The merger holds no streamed text. A choice begins with an empty write, and its tokens stay with its reader until its turn, where an erasure, a revoked key or
a freeze reaches them as it does any reader that is behind. The error that cuts it off goes out of turn. If the answer has not begun, it is the first event.

A later choice's `cancelled`, `stalled` or `deadline_exceeded` still waits for its turn, on purpose: the client is owed the tokens that came before it.

**Cost.** One more turn of the lane for each choice.

**Test.** `ApiBounds.AnErasureCutsOffAChoiceThatWaitsForItsTurn`, for a running choice and a complete one.
