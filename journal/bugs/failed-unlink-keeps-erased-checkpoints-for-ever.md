# A checkpoint that could not be deleted once stayed until its worker restarted

Rank 2, fixed.

A check by a model found it, with a disk that was read-only for two seconds around a `DELETE`.

**Cause.** The worker forgot a file when it asked for its deletion, and ignored the outcome. A failed rename left a file in the same way.

**Fix.** Both calls say whether the old file may still be there. If so, it is deleted again every 5 s.

**Cost.** None.

**Test.** `ErasedCheckpoints.FilesThatCouldNotBeDeletedOrRenamedGoLater`.
