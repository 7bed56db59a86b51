# A removed group took its usage with it

Rank 1, fixed.

Each group keeps the usage of the streams that it saved. The last step of a change of model removes the old group's coordinators, so `moehub usage` then fell by all that they had
counted. The manual said to save the counts first, which is a warning and no cure.

| Option | For | Against |
|---|---|---|
| Write the counts into the cluster file | They change hands in the very edit that removes the group | Users' data in a file that people edit and copy, and that no backup of the store holds |
| Add them to another group's own counts, as the usage files of 0.9.0 are | Almost no new code | They count twice until the file is pushed, and for good if it never is. The heir's metrics jump, which Prometheus reads as new usage |
| The same, but count them only once the group is not in the file | No double count | A group's number can be used again |
| **Keep them apart in every other group's ledger, under the old group's number and start** | A reader takes the highest counts for each such pair, so copies, repeats and a group that still answers all count once | A new kind of row, and a route |

Rows of an unknown kind are kept and passed on by 0.11.0, so the store's format stays. The command also waits until the group saves no running stream, whose later tokens would be missed.

`test_a_removed_groups_usage_counts_once_and_outlasts_its_heir` removes two groups in turn, each once without pushing the file, and restarts the last.
