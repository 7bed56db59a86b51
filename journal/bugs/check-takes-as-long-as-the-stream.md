# After a conviction each stream paused for as long as it had run

Rank 2, partly fixed.

**Found by** the models that wrote the audits, who listed it as a limit.

**Cause.** The check decoded the saved tokens again, with one trip through the model for each.

**Fix.** It is one replay, whose rows all come back to be drawn from, as a scored prompt's do. [The design](../audits.md#a-check-in-one-replay) has more.

**What is left.** A stream with a grammar is still decoded again, since each mask must be found before its draw. `OneWithAGrammarIsCheckedToo` expects that failure.

**Tests.** `CheckedStreamTest.ItIsOneReplayAndMissesNoToken` allows 280 tokens fewer than 28 batches. The simulator compares each row that comes back with the reference's.
