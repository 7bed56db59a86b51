# A replaced file could come back after a power cut

Rank 2, fixed.

Found by a review of the code, by a model. No sync of the folder followed the rename of the cluster file, secret,
certificates, manifest or usage file. Only the keys file had one.

`write_file_atomically` now syncs the folder itself, which costs one more sync for each file.

Test: `test_a_changed_cluster_file_stays_changed` in `tests/cluster/saved_streams/test_power_loss.py`.
