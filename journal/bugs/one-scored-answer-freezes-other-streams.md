# One user's answer with logprobs stopped other users' streams

Rank 2, fixed.

A check by a model found it. A response's four closing events, 37 MB with 20 alternatives, held up a lane for
0.3 s.

**Cause.** Only token events kept to a turn's size. Closing events, an echoed prompt and a response's opening did not, and
several choices were merged by parsing and printing each.

**Fix.** Those pieces are [worded off the lane](whole-answers-freeze-other-streams.md). Choices are spliced as text.

**Cost.** The lane still copies each large piece once, at about a millisecond for each megabyte.

**Test.** `ApiBounds.WordsLargePiecesOffTheLaneAndNothingElse`.
