# An old model folder refused the model's own `reasoning_content`

Rank 3, fixed.

**Found in** a check by a model. With a folder that 0.7.0 imported, a chat got 400 if an assistant's earlier thinking held the text of an end token.

**Cause.** The check for forged control tokens spared only the `content` of an assistant's turn.

**Fix.** It spares every text of such a turn.

**Cost.** None.

**Test.** `OldFolder.TakesTheModelsOwnReasoningBack`.
