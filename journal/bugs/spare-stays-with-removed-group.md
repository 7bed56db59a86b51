# A spare stayed claimed by a group that had been removed

Rank 3, fixed.

Found by the operator tester, a model. Only that group's coordinators could dismiss it. It now dismisses itself when the
group leaves its cluster file.

Test: `ASpareIsFreeAgainWhenItsGroupIsRemoved` in `tests/unit/membership/proposer_test.cc`.
