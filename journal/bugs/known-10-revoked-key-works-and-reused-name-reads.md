# A revoked key worked while the keys file had a mistake, and a reused name read the former user's streams

Rank 1, fixed.

Known from the manual, and shown in a check by a model. A node kept all its earlier keys when the file could
not be parsed, and revoking left no trace of the name.

A file with a mistake now counts table by table. A key in a broken table keeps its earlier terms only while its hash is
still there, outside a comment. A file that cannot be read admits nobody, and is tried again every 0.3 s. Open readers
get that long too, so saving the file in place does not send them away. `key revoke` lists the name in the file, and
`key add` refuses it without `--same-user`.

It costs availability at a node whose keys file is unreadable: it answers 503 and fails its health check.
[Names that 0.7.0 revoked](name-revoked-by-an-older-version-is-reused.md) are not listed.

Tests, in `tests/unit/api/access_test.cc`: `AMistakeInTheFileKeepsNoKeyThatWasTakenOut` and
`GivesARevokedNameOnlyToTheSameUser`.
