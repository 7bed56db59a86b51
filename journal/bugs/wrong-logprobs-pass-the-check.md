# Wrong logprobs passed the check after a conviction

Rank 1, fixed.

**Found by** the models that wrote the audits, who listed it as a limit.

**Cause.** The check compared only tokens. A small error changes a logprob far more often than a token, and a prompt's saved scores were not even computed again.

**Fix.** It compares every saved word: the prompt's scores, each token's, and the start of an entry that an earlier driver left half saved.

**Cost.** A scored prompt is scored again in its check.

**Test.** `CheckedStreamTest.AnyWrongWordOfItsLogprobsEndsIt`.
