# An XML key without its `>` swallowed half of the value

Rank 2, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** `<parameter=where`, and `age > 30` on the next line, gave `{"where\nage ": 30}` in a whole call.

**Cause.** Only a `<` in a key counted as a slip.

**Fix.** So does a line break, and in GLM's keys and names a tag of an argument.

**Tests.** `AnswerParts.ASealedXmlCallIsWholeOnlyBeyondDoubt`.
