# 0.7.0 refused cluster files that 0.6.0 had written and run

Rank 2, fixed.

Found in a check by a model. Caches had grown, so the planner found too little memory, and no node started.

A node whose file fixes the cut now logs the shortfall and starts. Only a coordinator with an empty folder still
refuses, which stops a new cluster. `moehub up` does the same for a saved folder, and still refuses an option that
changes it.

Test: `test_a_saved_folder_with_too_little_room_still_starts` in `tests/cluster/operator_tools/test_up_folders.py`.
