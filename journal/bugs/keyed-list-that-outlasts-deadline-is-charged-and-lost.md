# A long keyed list got 503, was charged, and could never be read

Rank 1, fixed.

**Found by** a tester of recent fixes, a model, on real processes. An unstreamed list with an `Idempotency-Key` ran its choices one after another for longer than `deadline_s` plus `retention_s`. It got 503, and its retries 404, since its first choice had expired. No release had this.

**Cause.** A coordinator [refuses a keyed request that is so old](frozen-nodes-queued-follow-up-saves-erased-text.md), and a choice's age included all its time behind its siblings.

**Fix.** When a list asks for a choice again, it limits that one's age to just under what a coordinator takes. Younger choices, single requests and follow-ups are dated as before, and a choice still ages at a frozen coordinator.

**Cost.** This undoes that refusal for such choices. By reading, a 404 or `DELETE` of a choice's id that is older than the limit no longer stops it while its list is still being answered. Only another attempt with the same key can have told that id.
A gateway limits the age by its own settings, so its list still gets the 503 while those are longer than the coordinators'.

**Test.** `test_a_list_may_take_longer_than_a_streams_whole_life`.
