# A revoked key worked wherever the keys file had not been sent, and nothing showed it

Rank 2, partly fixed.

Known from the manual. Each coordinator reads its own copy of the file.

Coordinators now compare a digest of it, so `moehub status` and `MoehubChangePending` name one that differs from the
rest of its group. The key still works there until the file arrives. Spreading the keys themselves needs a way to tell
which copy is newer, which a file that is edited by hand does not give.

Tests: `test_the_status_names_files_that_differ`, and `test_a_key_that_most_coordinators_have_revoked_works_nowhere`,
which is expected to fail, in `tests/cluster/test_operators_commands.py`.
