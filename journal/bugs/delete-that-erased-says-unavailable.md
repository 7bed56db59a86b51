# A `DELETE` that had erased its stream answered `unavailable`

Rank 3, fixed.

**Found by** a tester of the fixes, a model, by reading. No release had it.

**Cause.** With a silent group, `follow_ups=erase` erases the stream, bars its follow-ups, and erases it again to get a verdict. A refusal of that second order went to the client as it was, which means that nothing was done.

**Fix.** It becomes `outcome_unknown`, like that of any other later step.

**Cost.** None.

**Test.** `Deleting.ThatFailsAfterErasingSaysThatItsOutcomeIsUnknown` fails each order in turn.
