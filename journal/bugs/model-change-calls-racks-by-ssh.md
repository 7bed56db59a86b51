# The steps for changing the model called `machine` by ssh

Rank 3, fixed.

Found in a check by a model. `machine` may be a rack's name, and then no node was restarted. The steps now take the hosts
from `moehub nodes`, like the other procedures, which also covers unclaimed spares.

Test: `test_the_steps_for_a_new_model_call_hosts_and_not_racks` in `tests/cluster/operator_tools/test_renaming_and_going_back.py`.
