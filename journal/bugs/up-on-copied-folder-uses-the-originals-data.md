# `moehub up` on a copied folder ran on the original's data

Rank 1, fixed.

Found in a check by a model. A `DELETE` sent to the copy erased the original's stream, and a moved folder did
not start.

The cluster file has absolute paths. `up` now notes where it ran, and in another place points them at the folder that it
is given. For a folder of 0.7.0, the secret's path says where that was. A copy whose coordinators keep their data
outside it, also through a link, is refused. Relative paths were tried first, but scripts copy `cluster.toml` out of the
folder, and released folders would still have needed this.

Tests: `tests/cluster/operator_tools/test_up_folders.py`.
