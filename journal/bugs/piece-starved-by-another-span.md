# A prompt waited until another span's streams had ended

Rank 3, fixed.

In the simulator, a piece lay at a runner with two spans for 2.8 s, until the only decoding streams ended.

**Cause.** Where prompts ride with decoding, a pass took the span of the first decoding step. If such steps were always ready, and all of another span than the piece's, it never rode.

**Fix.** After three such passes in a row, the next takes the piece's span.

**Test.** `InStep.APieceIsNotStarvedByTheDecodingOfAnotherSpan`.
