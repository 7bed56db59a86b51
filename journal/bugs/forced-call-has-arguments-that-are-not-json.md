# A forced call had arguments that were not JSON

Rank 2, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** A forced call of a tool that was not strict had a value with `<parameter=NAME>` in it. The answer ended by itself, and its arguments did not parse.

**Cause.** The grammar allowed what the reader took for a slip.

**Fix.** Under a grammar the reader has no doubts. A key of the tool's own ends the value before it, which mends a missing closing tag, and any other is text. [One idea of a call](../one-idea-of-a-call.md) says why the grammar does not forbid the tag.

**Tests.** `CallProperties.AForcedCallThatLacksAClosingTagOrQuotesAKeyIsRight`, `AnswerGrammarTest.EveryFinishedAnswerMeetsTheDemands`.
