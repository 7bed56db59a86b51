# A streamed list that got 429 was charged in full, and left saved streams whose ids nobody knew

Rank 3, fixed.

A tester, a model, found it, with 64 choices and cache room for 56. It was never released.

**Cause.** Choices that found room were saved and computed, and then the first that found none refused the request.

**Fix.** [Such a list is now served](bug-idle-cluster-never-serves-a-long-list.md). For lack of room it gets 429 only if none of its choices
was saved. The tester's script expects the 429, and so now stops at the 200 and its whole answer.

**Cost.** None. A list that fails for another reason after some choices were saved, such as an outage, still leaves those to expire. One that
is overloaded counts against its key's rate, as a single request does.

**Tests.** `test_streamed_choices.py` and `ApiBounds.AStreamedListIsRefusedIfNoChoiceHasRoomOrOneCannotBeSaved`.
