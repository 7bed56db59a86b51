# A spare stayed claimed by a group that had been removed

Rank 3, fixed.

Found in a check by a model. Only that group's coordinators could dismiss it. It now dismisses itself when the
group leaves its cluster file.

Test: `ASpareIsFreeAgainWhenItsGroupIsRemoved` in `tests/unit/membership/proposer_test.cc`.
