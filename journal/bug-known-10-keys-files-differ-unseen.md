# A revoked key worked wherever the keys file had not been sent, and nothing showed it

Rank 2, partly fixed.

Known from the manual. Each coordinator and gateway reads its own copy of the file.

Coordinators compare a digest of it, so `moehub status` and `MoehubChangePending` name one that differs from the rest of
its group. Spreading whole files would need a way to tell which copy is newer, which edits by hand do not give. A
revocation needs no order, though: `key revoke` records the start of the key's hash, and each coordinator tells what its
own file records to the coordinators and gateways that call it. They refuse those keys and send their readers away. A new
key, or a file that lacks one, is never spoken of, so neither shuts anyone out. Nothing is passed on second-hand, so
putting the old file back undoes a mistake at every node that is still in touch.

It costs a small message twice a second on each such link, and a thread that looks at the file.

**What is left.** A table that is deleted by hand looks like a file that has not got a new key yet. What a node has heard
is only in its memory, so a key works at a stale node that is cut off, or that restarts while every informed one is away.
A coordinator of another group hears only from the few that it gossips with.

Tests: `tests/cluster/test_revocations.py`, in which `test_a_key_that_is_deleted_by_hand_at_one_coordinator_works_nowhere`
is expected to fail, and `test_the_status_names_files_that_differ`.
