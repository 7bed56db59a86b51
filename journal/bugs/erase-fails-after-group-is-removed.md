# After a group was removed, `moehub erase` failed for a minute

Rank 3, fixed.

Found in a check by a model. The table of groups kept every group that it had heard of for 60 s, and the
erasure stops at a group that it cannot reach.

A group that leaves the cluster file now leaves the table once it has been silent for 5 s.
While it still runs it stays, so that an erasure does not pass over it unnoticed.

Test: `ASpareIsFreeAgainWhenItsGroupIsRemoved` in `tests/unit/membership/proposer_test.cc`, which also checks the table.
