# A comment said that a paused peer's link is safe, but it breaks once the peer's socket is full

Rank 3, fixed.

A review of the code, by a model, found that `TCP_USER_TIMEOUT` also covers a zero window. No failure was seen.

**Fix.** The comment and docs/internals/wire.md were wrong, and now say so. The behaviour stays. Every actor must survive a broken
link anyway, and keeping this one would only queue up to 32 MiB for a peer that has stopped.

**Test.** None, since no code changed. The cluster tests that freeze nodes cover the recovery.
