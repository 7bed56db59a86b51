# A cancel that met an erasure charged a stream's scores as tokens

Rank 2, fixed.

Found by `RandomUsage`, which showed a charge with no era. A stream of 5 tokens with 4 `top_logprobs` cost 50.

**Cause.** A copy that is turned away is charged. A ballot is merged as a copy, but has no request, so each of its words was taken for a token.

**Fix.** A copy with no request is not charged. The ballot's sender has the whole record.

**Test.** `Usages.ABallotThatComesAfterAnErasureDoesNotCountScoresAsTokens`.
