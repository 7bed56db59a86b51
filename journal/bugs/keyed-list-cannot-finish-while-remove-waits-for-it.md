# A keyed list could not be finished while `group remove` waited for it

Rank 2, partly fixed.

A tester of the fixes to changes of model, a model, found it on real processes. With two of four choices begun, its retry got 503 though the old
workers ran.

**Cause.** The command took a group with only parked streams for idle, and [closed it](usage-falls-after-group-remove.md). The other choices could
begin nowhere.

**Fix.** A model's last group is closed only once none of its streams is unfinished, unless a name still leads to it. The command then counts again. That was not
enough: the retry's other choices wait at its node for the first attempt's claims to lapse, where no count saw them. So coordinators and gateways also tell
for which models they hold a keyed list that is not yet saved whole.

**What is left.** If the begun choices end while the client is away, the removal goes ahead. Those are charged, and the retry gets 409 `wrong_model`,
which asks for a new key. No record says that a list is incomplete, so the command cannot wait for it.

**Tests.** `test_a_removal_waits_for_the_retry_of_a_keyed_list_that_has_begun`.
`test_a_keyed_list_whose_begun_choices_have_ended_is_finished_after_a_removal` is expected to fail.
