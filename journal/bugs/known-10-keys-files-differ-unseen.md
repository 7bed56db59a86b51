# A revoked key worked wherever the keys file had not been sent

Rank 2, fixed.

Known from the manual. Each coordinator and gateway reads its own copy of the file.

**First fix.** Coordinators compared a digest of the file, so that `moehub status` names one that differs, and told each other
what their own files had revoked. Each edit lists the file's keys under `[issued]`, last, so that a table deleted by hand
counts as revoked and a file that is cut short revokes nothing. What was heard was not saved or passed on, so that putting the
old file back could undo a mistake. A key therefore worked again at a stale node that restarted while the informed one was away.

**Fix.** A revocation is [the cluster's state](../keys-as-cluster-state.md). `key revoke` succeeds only once a majority of every
group has saved it, and a node serves users only while a majority vouches for what it knows.

**Cost.** The command takes 2 s, and fails if a group is down. A revocation cannot be undone; the way back is `key add --same-user`.

**Tests.** `tests/cluster/access/test_revocations.py`, `test_keys_under_faults.py` and `test_the_status_names_files_that_differ`.
