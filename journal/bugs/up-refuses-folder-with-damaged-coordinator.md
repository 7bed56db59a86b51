# `moehub up` stopped the whole cluster when one coordinator found damage

Rank 2, fixed.

Found in a check by a model. It took every `failed` node for a worker that cannot load.

It now waits for a coordinator's repair, and says what a lone one needs.

Test: `test_a_damaged_lone_coordinator_waits_for_the_operator` in `tests/cluster/operator_tools/test_up_folders.py`.
