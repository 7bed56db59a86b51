# A lapsed DELETE erased the follow-ups of its key's second stream

Rank 1, fixed.

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** A keyed response was deleted, and later the key made a second stream with follow-ups. A coordinator that had been down since the `DELETE` started before it knew the time, or a restore read the old log line. The follow-ups then gave 404 everywhere.

**Cause.** An erasure covered follow-ups of any date, until the member's own time had passed its lapse. Merging had the same fault: an old erasure lent its hold on follow-ups to a later one of `follow_ups=keep`.

**Fix.** It covers only follow-ups that were created before its lapse. A merge keeps that date in a new field, `follow_ups_before_wall`. A member that knows an erasure to have lapsed does not merge it with one that has not.

That alone spared follow-ups that clocks had dated far ahead, as `test_turns_that_0_9_0_saved_are_found_too` showed. So an erasure now also lasts past the date of every follow-up that is held.

**Cost.** 16 bytes of memory for each erasure. Its hash differs from 0.12.0's, so a start during the upgrade lists all erasures.

**Test.** `SecondLives.KeepTheirFollowUps*`.
