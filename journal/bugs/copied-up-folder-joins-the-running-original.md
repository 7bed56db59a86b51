# A copied `up` folder joined its running original

Rank 1, fixed.

Found in a check by a model. A node of the copy took the free port of a dead node of the
original, the two clusters linked, and a `DELETE` at the copy erased the original's streams.

Letting a copy run on its own data had made this possible: it kept the names and the secret. A folder that `up` finds in
a new place now gets a new secret. A gateway that runs from another file needs it too.

Test: `test_a_copys_nodes_cannot_join_the_original` in `tests/cluster/operator_tools/test_up_folders.py`.
