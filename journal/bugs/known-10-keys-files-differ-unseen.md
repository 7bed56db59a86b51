# A revoked key worked wherever the keys file had not been sent, and nothing showed it

Rank 2, partly fixed.

Known from the manual. Each coordinator and gateway reads its own copy of the file.

Coordinators compare a digest of it, so `moehub status` and `MoehubChangePending` name one that differs from the rest of
its group. Spreading whole files would need a way to tell which copy is newer, which edits by hand do not give. A
revocation needs no order, though: `key revoke` records the start of the key's hash, and each coordinator tells what its
own file records to the coordinators and gateways that call it. They refuse those keys and send their readers away. A new
key, or a file that lacks one, is never spoken of, so neither shuts anyone out. Nothing is passed on second-hand, so
putting the old file back undoes a mistake at every node that is still in touch.

A table that was deleted by hand looked like a file that had not got a new key yet. Each edit now lists the file's keys
under `[issued]`, and one that is listed without a table counts as revoked, name and all. The list comes last, so a file
that is cut short revokes nothing, and an older file lacks both. A 401 that rests on another coordinator's word now says
so, since it outlasts an undoing while that coordinator is down.

It costs a small message twice a second on each such link, and a thread that looks at the file.

**What is left.** A file has no `[issued]` list until this version first edits it. A key works at a stale node that no
informed one can reach, which nothing can cure, or that restarts while all those are away. Storing what was heard would mend
the latter, but then nothing could undo a mistake in a dead coordinator's file.
A coordinator of another group hears only from the few that it gossips with.

Tests: `tests/cluster/test_revocations.py`, in which `test_a_key_that_only_a_stopped_coordinators_file_revokes_works_nowhere`
is expected to fail, and `test_the_status_names_files_that_differ`.
