# New keys got 409 for longer than the manual said, after an upgrade and a change of model

Rank 3, fixed.

**Found in** a check by a model. No release had this refusal.

**Cause.** The manual gave the life of the old streams. The refusal lasts as long as their erasures, which outlive them by 49 s, and by another `retention_s` after a late `DELETE`.

**Fix.** The manual's figure. The refusal itself is right: while an erasure is kept, its key must not start a new stream.

**Test.** None, since only the manual changed.
