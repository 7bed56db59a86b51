# Turning keys on made every saved stream unreadable and unerasable

Rank 2, fixed.

Found in a check by a model. Streams begun without keys have owner 0, which no key could have.

The name `(keyless)` now stands for that owner, in `moehub key add` and `moehub erase`. No earlier key can have that
name. `up --keys` gives it to its admin if the folder ran without keys.

Test: `test_streams_from_before_the_keys_go_to_the_admin` in `tests/cluster/operator_tools/test_up_folders.py`.
