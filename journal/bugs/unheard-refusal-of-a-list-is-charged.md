# A refused list was charged in full if no coordinator heard of the refusal

Rank 1, fixed.

**Found by** the project's own review, by a model.

**Showed** A list's node failed, or its client left, before all choices had begun. They counted as served once their time was up.

**Cause** The answer went out before the word that the list had begun was saved, so silence had to mean served.

**Fix** The answer waits until that word is saved for every choice, and its requests say so. Silence then means refused. If three
tries fail, the client gets `outcome_unknown` and no id. Lists that an earlier release's node took count as before.

**Cost** A list's first byte comes one commit later.

**Test** `ApiCharges.AListsClientGetsNothingUntilEveryChoiceIsCharged` and `Usages.AChoiceWhoseListNeverBeganCountsAsRefused`.
