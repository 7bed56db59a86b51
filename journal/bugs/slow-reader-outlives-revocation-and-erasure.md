# A reader that was behind kept getting text after its key was revoked

Rank 2, fixed.

A check by a model found it. Five seconds after its key was revoked and its streams erased, a paused client read
15 MB.

**Cause.** `ClientReader::fail` did nothing once the ending had come, and otherwise waited behind all held tokens. An answer
that had been handed to its connection was forgotten.

**Fix.** A revocation uses `cut_off`, as [an erasure](slow-reader-keeps-erased-stream.md) does. An answer is tracked
until the kernel has its last byte, and a revoked key's connection is closed if it does not take the error.

**Cost.** None found.

**Test.** `test_a_reader_that_is_behind_is_cut_off`.
