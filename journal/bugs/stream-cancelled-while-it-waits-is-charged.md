# A stream that was cancelled while its prompt waited was charged the whole prompt

Rank 1, fixed.

**Found by** an independent tester, a model.

**Showed** A prompt of 30,000 tokens waited behind others and was cancelled. No row was computed, and all were charged.

**Cause** A stream counted once it had a driver, which is before the hub's queue.

**Fix** A record without tokens costs nothing. The driver writes a charge for the prompt when the hub reports its first piece.
Charging only by the first token would make long prompts free to cancel.

**Cost** One more ledger row is written for a prompt of several pieces.

**Test** `Usages.AStreamCountsFromTheFirstRowOfItsPrompt`.
