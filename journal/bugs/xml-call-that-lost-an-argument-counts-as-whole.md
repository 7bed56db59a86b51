# An XML call that lost an argument counted as whole

Rank 1, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** With one `</parameter>` left out after an empty value, on one line or before an indented tag, the next argument became part of the value.

**Cause.** The reader looked for the next key only at the start of a line.

**Fix.** A value has run on if it opens a key that it does not close, or closes one that it did not open, wherever the tag stands.

**Tests.** `CallProperties.AfterOneSlipACallIsRightOrNotRun`, `AnswerParts.ASealedXmlCallIsWholeOnlyBeyondDoubt`.
