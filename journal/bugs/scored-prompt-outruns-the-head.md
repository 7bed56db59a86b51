# A scored prompt outran the output head

Rank 3, fixed.

With a split head and links of 1 ms, a hub kept the hidden states of 2,359 positions of a 3,000-token prompt with `echo`, waiting for their scores.

**Cause.** A prompt's window counted only the positions that the runners had not yet computed.

**Fix.** It also counts those whose scores are not back.

**Test.** `SplitHeadTest.AScoredPromptWaitsForItsScores`.
