# The upgrade moved a copied `up` folder back to its stale data

Rank 1, fixed.

Found in a check by a model. 0.7.0 had been running the copy on the original's data. The fix for
that pointed it at its own, as old as the copy, so an erased stream and a revoked key came back.

Nothing sure tells whether 0.7.0 has run a copy. So `up` now refuses such a copy if the original's stores or keys differ
from its own, and says how to choose either. It also says whenever it follows a folder.

Test: `test_a_copy_that_0_7_0_may_have_run_on_its_originals_data_is_refused` in `tests/cluster/operator_tools/test_up_folders.py`.
