# A keyed list could not be finished while `group remove` waited for it

Rank 2, fixed.

A tester of the fixes to changes of model, a model, found it on real processes. With two of four choices begun, its retry got 503 though the old
workers ran.

**Cause.** The command took a group with only parked streams for idle, and [closed it](usage-falls-after-group-remove.md). The other choices could
begin nowhere.

**Fix.** A model's last group is closed only once none of its streams is unfinished, unless a name still leads to it. The command then counts again.

**Test.** `test_a_keyed_list_that_has_begun_can_be_finished_while_the_removal_waits_for_it`.
