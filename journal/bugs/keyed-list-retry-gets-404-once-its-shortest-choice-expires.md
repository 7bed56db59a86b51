# A keyed retry of a running list gets 404 once its shortest choice has expired

Rank 2, open.

**Found by** an independent tester of clients, a model. With `store: false`, one choice ended at once and the other took 85 s. The coordinator was killed at 66 s.

**Cause.** Each choice's retention runs from its own ending, but an unstreamed list delivers nothing before its last. A fix must keep a choice for as long as its siblings, which may be in other groups. None has been tried.

**Test.** `test_a_running_list_can_be_retried_after_its_shortest_choices_retention` expects the failure.
