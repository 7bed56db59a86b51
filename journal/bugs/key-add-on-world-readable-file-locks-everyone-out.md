# Editing a keys file that root owned and everyone could read locked every user out

Rank 2, fixed.

Found in a check by a model. The fix that kept a file's mode still took away other users'
access, which was how the service read it. The mode is now kept whole.

Test: `test_an_edited_file_keeps_its_group_and_mode` in `tests/cluster/operator_tools/test_operators_files.py`.
