# `moehub up --keys` failed once `api-key` had been deleted

Rank 3, fixed.

Seen once in a check by a model. It tried to add its admin a second time. It now replaces that admin's key. A
relative `--set keys_file=` now also starts from the folder.

Test: `test_a_lost_admin_key_is_replaced` in `tests/cluster/operator_tools/test_up_folders.py`.
