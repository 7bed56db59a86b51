# A follow-up at a gateway with a longer deadline outwaited a DELETE

Rank 1, fixed.

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A gateway had a longer `deadline_s` than the coordinators. A flex follow-up waited there until its parent's erasure had lapsed, and was then saved with the text.

**Cause.** Only the waiting node's own deadline bounded the wait, as with [a frozen node](frozen-nodes-queued-follow-up-saves-erased-text.md).

**Fix.** The coordinator refuses by its own settings. That leaves a deadline that is raised after the `DELETE`, and a follow-up in a group with a longer one than its source's. So a follow-up may also wait no longer than the deadline that its parent was given, and the source's group marks nothing for one that may have outwaited its erasures.

By reading, one case is left: a keyed attempt has no parent to go by. It can outwait its own 404 or `DELETE` if it waits for longer than the old deadline and retention together, and the coordinators' settings are raised meanwhile.

**Cost.** After `deadline_s` is raised, a flex follow-up of an older turn gets 503 once it has waited for the old one.

**Test.** `LateFollowUps.MayWaitOnlyForTheDeadlineThatTheirParentWasGiven` and `LateFollowUpsInAPatientGroup`.
