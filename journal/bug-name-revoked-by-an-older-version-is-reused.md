# A name that 0.7.0 revoked can be given to another user, who then reads the former one's streams

Rank 2, open.

A tester, a model, read it in the code, and a test showed it. It needs a stream's id, and lasts until the former user's
streams expire, an hour by default.

**Cause.** A stream belongs to its key's name. `key add` refuses the names that the file lists as revoked, but 0.7.0 listed
none: its file is byte for byte one in which the name never existed, and `key add` reads nothing else.

**What was considered.** A random owner for each new key would close it. But `moehub erase NAME` finds an owner from the
name alone, also once the key has gone, and a user who gets a new key after the upgrade would lose their streams. It was
not tried. Until then, `moehub usage` lists every name that has made a stream, and the manual says to add the former ones to
`revoked`.

**Test.** `test_a_name_that_an_older_version_revoked_is_not_given_to_another_user`, which is expected to fail.
