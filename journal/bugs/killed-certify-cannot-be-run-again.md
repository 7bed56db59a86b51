# A `certify` that was killed between its two files refused to run again

Rank 3, fixed.

Found in a check by a model, by killing each command at each write. The new key lay beside the old certificate, and the
next run took the key for an operator's own, which it must not replace.

The certificate is now first written beside its place, and a later run finishes the job if the key belongs to that.

Test: `test_a_killed_edit_leaves_its_files_whole_and_can_be_run_again` in `tests/cluster/operator_tools/test_killed_commands.py`.
