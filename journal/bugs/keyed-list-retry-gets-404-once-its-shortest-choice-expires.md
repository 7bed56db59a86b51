# A keyed retry of a running list gets 404 once its shortest choice has expired

Rank 2, fixed.

**Found by** an independent tester of clients, a model. With `store: false`, one choice ended at once and the other took 85 s. The coordinator was killed at 66 s.

**Cause.** Each choice's retention runs from its own ending, but an unstreamed list delivers nothing before its last.

**Fix.** Such choices end together, if they have a key and a retention shorter than `deadline_s`. A driver leaves the last token unsaved, stops the stream and tells the list, so
the choice holds no room or slot. Once all have got that far, each is read on to its end. One that nears its deadline goes on alone.

**Rejected.** Extending an expiry is unsafe, since a coordinator that misses it says 404. Keeping all until the deadline and erasing them afterwards breaks `store: false`
if the node dies. Computing an expired choice again starts a second stream for a key.

**Cost.** Each such choice is read twice, and [can be computed again](unstored-keyed-list-computes-its-prompts-twice.md) at another coordinator. A coordinator of 0.12.0 ends it at once, as before.

**Test.** `tests/cluster/one_ending/test_lists_end_together.py`. The test that had expected the failure streamed its list. That client has the short answer and every id, so its 404 is the documented one.
