# A keyed retry ran a cancelled stream again once that had expired

Rank 1, fixed.

It was known, and a check by a model showed it: with `"store": false`, a POST repeated after 63 s got the same
id and another ending.

Nothing of a record outlived its expiry once every member knew the ending, and a tombstone gave way to a newer copy.

Expiry now leaves an erasure until the deadline plus the retention, over an hour by default, and the retry gets 404.
After that the key is free again, as the manual now says: remembering every key for ever would need unbounded room. An
unfinished keyed record with no token and no vote leaves no erasure, since it may be a stray first attempt whose erasure
would destroy an acknowledged second one.

A second life of an id could also be ended by a late copy of the first one's cancel. An erasure or an ending now counts
only against a record created before it lapses.

Test: `test_a_key_does_not_run_its_expired_stream_again`, and
`Expiry.AKeyJoinsItsStreamThenIsRefusedAndOnlyOnceNoCopyCanBeLeftStartsAnother`, which replaces a test that asserted the
bug.
