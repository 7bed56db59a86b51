# A keyed list could not be finished while `group remove` waited for it

Rank 2, fixed.

A tester of the fixes to changes of model, a model, found it on real processes. With two of four choices begun, its retry got 503 though the old
workers ran.

**Cause.** The command took a group with only parked streams for idle, and [closed it](usage-falls-after-group-remove.md). The other choices could
begin nowhere.

**Fix.** A model's last group is closed only once none of its streams is unfinished, unless a name still leads to it. The command then counts again. That was not
enough: the retry's other choices wait at its node for the first attempt's claims to lapse, where no count saw them. So coordinators and gateways also tell
for which models they hold a keyed list that is not yet saved whole.

Nor was that, if the begun choices ended while the client was away. So the first choice's group now saves a ledger row when the list begins, and another when its lane says that it is whole.
The command waits for lists that have only the first, and opens the group again if one began just before it closed.

**Cost.** Two guarded commits for each keyed list, for which no client waits. A list that is given up holds the removal until its first choice expires, unless `--lose-streams` is given.
So does a whole one whose lane died before it said so. A list that 0.13.0 began has no row.

**Tests.** `test_a_removal_waits_for_the_retry_of_a_keyed_list_that_has_begun`, `test_a_removal_waits_for_a_keyed_list_whose_begun_choices_have_ended`
and `ClosureTest.AKeyedListCountsUntilItIsWholeOrHasGone`.
