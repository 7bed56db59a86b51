# A streamed list that could be served got a final 400

Rank 2, fixed.

A check by a model found it. A list that an idle cluster serves in 10 s got 400 `invalid_value` after other users took over seven of its eight places.
Another got it after its coordinator was frozen. SDKs do not retry a 400. No release had it: it came with
[the wait for room](idle-cluster-never-serves-a-long-list.md).

**Cause.** A list that ran out of time was told that it could never be served if it seemed to have been alone. That compared the cluster's count of streams with the
list's peak, so a list that had once filled the cluster stayed "alone". A freeze counted as time spent waiting for room.

**Fix.** The guess is gone, and such a list always gets 429. No test of being alone could make that 400 certain, since any slow node makes the choices slow.

The same test lets a choice take a mirror's room, and so could take other users' mirrors. It now compares with the choices that run now. Four looks in a row must
agree, with no choice opening before the fourth, and so must the latest count. A count from before a freeze, or with a silent group, is not used.

**Cost.** A list that can never be served gets 429 every time, as in 0.8.0; the message says what to change. The count is still late, so a stream that began
within that delay can lose its mirror to a list. That loses no token: the cache is computed again if its other holder fails.

**Tests.** `ApiStreamedList.MayBeTriedAgainEvenIfItHadTheClusterToItself` and `ApiStreamedList.TakesNoMirrorsRoomOnceAnotherHasThePlaceOfAChoice`. The first replaces a
test that demanded the 400, and `test_a_streamed_list_that_is_refused_is_not_charged` now demands the 429.
