# A 404 while a coordinator was away read freed memory

Rank 1, fixed.

**Found by** the address sanitizer, in two of the cluster tests. No release had this.

**Cause.** One call both read a reader's owner and removed the reader, in its arguments, and GCC evaluates the last argument first. A denial could so have been saved for the wrong owner.

**Fix.** The owner is read first.

**Test.** `make sanitize-address`. The plain tests pass either way.
