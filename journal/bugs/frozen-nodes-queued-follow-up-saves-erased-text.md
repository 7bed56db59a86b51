# A coordinator that woke from a long freeze saved a queued follow-up of erased text

Rank 1, fixed.

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A follow-up was in a coordinator's queue when that froze for longer than `deadline_s`. The others confirmed `moehub erase` or a `DELETE` of its parent. On waking, the coordinator saved the follow-up with the text.

**Cause.** A coordinator clamped a request's age to the deadline. So an older request passed for one from after the cut-off, and nothing noticed that a `DELETE`'s erasure could have lapsed.

**Fix.** The age is no longer clamped. A follow-up or keyed request that is older than `deadline_s` plus `retention_s` gets 503. The report also named `Trip::may_go_stale`, which is unchanged: the coordinator's check covers every kind of wait, at any lane.

**Cost.** Such a request must be sent again.

**Test.** `LateFollowUps.OutwaitNo*` and `NorDoesAnAttemptAtTheStreamItself` try ages up to twice an erasure's life.
