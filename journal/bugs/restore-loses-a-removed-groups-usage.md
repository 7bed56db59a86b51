# A restore after a change of model lost the removed group's usage

Rank 1, fixed.

A tester of upkeep, a model, found it on real processes. The heir was restored from a backup made before the last step, with complete logs. Usage fell
from 11 requests to 1.

**Cause.** The handed-over rows were only in the heir's ledger.

**Fix.** Each coordinator logs those rows, as it does keys' facts, and `restore --logs` merges them. `group switch` also gives them to the groups that
go into service, so they outlast their first heir.

**Cost.** A log line for each key that a removed group had served.

**Test.** `test_a_restore_and_a_later_group_get_a_removed_groups_usage`.
