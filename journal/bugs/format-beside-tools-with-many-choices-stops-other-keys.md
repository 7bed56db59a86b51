# One key's refused requests froze other keys' streams

Rank 2, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** A key sent chats with a format beside tools and `n: 100`, which was over its limit. Another key's streams froze for over 2 s again and again.

**Cause.** The grammar's fork was found for each choice, on the API lane and before the key's limits were checked. Such a refusal does not count against the key's rate.

**Fix.** The fork is part of the one translation, off the lane. The count of choices is checked before anything else of the body is read. The longest gap is now 0.12 s. The parameter types that each choice saves now count towards the limit on all choices' schemas.

**Tests.** `ApiBounds.AListPastAKeysLimitIsRefusedForGoodAndNoRefusedListIsCharged`, `SchemaJobs.AreToldFromPlainOnesHoweverTheyAreSpelt`.
