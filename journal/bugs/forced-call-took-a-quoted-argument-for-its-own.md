# A forced call took a quoted argument for its own

Rank 1, fixed. It was in no release.

**Found by** a tester, a model, that tried [the new reading of calls](../one-idea-of-a-call.md).

**How it showed.** Under a grammar, a GLM or XML call wrote a file whose text quoted `<parameter=path>` with its closing tag. The text was cut there, the quoted path replaced the real one, and the call counted as whole.

**Cause.** The reader ended a value at any key of the tool's own, to mend a missing closing tag, before it knew whether that key would be closed. The property test quoted only foreign keys.

**Fix.** The reader holds the text back from such a key on. A key that is closed was quoted. One that is still open at the value's end began an argument, unless the call has that argument elsewhere.
A first version looked only at earlier arguments. Another tester showed that a later one was then given twice, and the value cut. The cost is that the rest of a call after an unclosed key comes in one piece.

**Tests.** `CallProperties.AForcedCallMayQuoteItsOwnKeysInPairsAndLackAnyClosingTags` and `AForcedCallNeverGivesAnArgumentTwice`.
