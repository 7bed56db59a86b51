# A keys file with `[key.NAME]` or `[[keys]]` was read as having no keys

Rank 3, fixed.

Seen once in a check by a model. The next `moehub key` would have dropped those tables. Both are now refused
as mistakes.

Test: `RefusesKeysInTheWrongKindOfTable` in `tests/unit/api/access_test.cc`.
