# `moehub key set` took away the admin and monitor roles

Rank 2, fixed.

Found in a check by a model. Changing a limit made the key a plain user's.

CLI11 assigns 0 to a flag's `std::optional<bool>` when the flag is declared. The flags now use callbacks, which run only
if they are given.

Test: `test_key_set_changes_only_what_it_names` in `tests/cluster/operator_tools/test_operators_files.py`.
