# With a real vocabulary, one key froze other keys' streams for up to 15 s

Rank 2, fixed.

A check by a model found it, with 400 `HEAD` requests for an answer of 3,900 long tokens and 16 stop strings.

**Cause.** A piece was worded on the API lane if [a guess at its size](long-tokens-overrun-readers-memory.md) was small. And three things ran
there whatever their size: an earlier answer's text for a follow-up or `/input_items`, the text for a resumable error, and skipping to `from`.

**Fix.** The size is now an upper bound. An earlier answer's text is a piece like any other, so a large one takes room and is worded off the lane. A resumable error
builds no text, and skipped text counts towards a turn.

**Cost.** A follow-up to a long answer can wait for its key's room, or get 429.

**Tests.** `ApiBounds.WordsLargePiecesOffTheLaneAndNothingElse` and `ApiBounds.AnswersTakeRoomByTheLengthOfTheirTokens`. In that check's script the longest gap is now 0.3 s.
