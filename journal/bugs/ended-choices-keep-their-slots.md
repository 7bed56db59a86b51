# Choices that had ended counted against `--max-streams` until their slowest sibling did

Rank 3, fixed.

Found in a check by a model. No release had it: [another fix](choices-deadlock-on-answer-room.md) brought it in.

**Cause.** An ended choice of an unstreamed request now waits for its siblings, and freed its slot only when it was sent.

**Fix.** It frees the slot before it waits.

**Test.** `ApiBounds.AChoiceThatHasEndedFreesItsSlotBeforeItsSiblingsDo`.
