# The parents of a new data folder were never synced, so a power cut could make a store look new

Rank 1, fixed.

**Found by** a model's review of the code against POSIX. It was not taken as far as a failure, since ext4 commits a new folder with the first file that is synced in it.

**Cause.** `data_dir` and `records` were made with `create_directories`, which syncs nothing.

**Fix.** `make_folders` syncs the parent of each folder that it makes.

**Cost.** A few syncs at the first start.

**Test.** `test_a_new_data_folder_is_synced_into_its_parents` traces the node's system calls.
