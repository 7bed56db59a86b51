# `moehub erase` of many unfinished streams timed out, and stalled the group

Rank 2, fixed.

A check by a model erased a key with 90,000 abandoned streams. The command failed after 45 s, and other users'
streams paused.

Each page of 256 went through all of the owner's later records, on the control lane. The command gave up after 5 s and
began again elsewhere.

A member now keeps its ids in order by owner, for 64 bytes each, so a page costs only its own size. The command waits
ten minutes.

Test: `Erasing.APageOfAnOwnersStreamsCostsNoMoreWhenThereAreMany`.
