# A restore replaced a key's second stream with its expired first one

Rank 1, fixed.

A check by a model found it. A backup held an unfinished stream whose `Idempotency-Key` later began a second stream.
After a restore into the only disk that was left, the second gave 404.

A restore does not know the group's time, so it takes in expired copies. The rule that keeps a key's earlier stream away
from its later one applied only if the earlier had ended, so an unfinished one was merged, with its tokens and votes.

The rule now applies to every copy that had expired when the one held was made. Reading for the same mistake showed the
reverse too: if the disk held the first stream and the backup the second, the first was dropped and the second was not
taken, since a dropped record leaves only with a commit. The restore now offers it again after that. Neither costs anything.

Test: `TwoStreamsOfAKey.*` in `tests/unit/streams/restoring_test.cc`.
