# The manual's backup packed an old folder if `data_dir` was not named after its node

Rank 2, fixed.

**Found in** a check by a model. A coordinator was given a new folder beside its old one. The backup succeeded and passed its check, but lacked every later stream. After a renaming it failed.

**Cause.** The block guessed the path from the node's name, while the node and `moehub restore` go by the cluster file.

**Fix.** It asks `moehub nodes --data-dir-of NAME` on that host. A script that was copied from 0.8.0's manual still guesses.

**Test.** `test_a_backup_is_of_the_folder_that_the_cluster_file_names`.
