# SIGTERM cut off an answer with several choices

Rank 2, fixed.

A check by a model found it. A stopping gateway or coordinator exited with most of such an answer unsent.

**Cause.** A finished answer counted as open through a weak pointer to its exchange, and a choice's exchange died with its
reader. Large answers of `/tokenize`, `/detokenize` and `/input_items` never counted.

**Fix.** Every reader stays until the client's connection has sent all, and those answers have a reader too.

**Cost.** None found.

**Test.** `ApiBounds.AnAnswerIsOpenUntilItsLastByteHasLeft`.
