# A name that 0.7.0 revoked could be given to another user, who then read the former one's streams

Rank 2, partly fixed.

A tester, a model, read it in the code, and a test showed it. It needs a stream's id, and lasts until the former user's
streams expire, an hour by default.

**Cause.** A stream belongs to its key's name. `key add` refuses the names that the file lists as revoked, but 0.7.0 listed
none: its file is byte for byte one in which the name never existed, and `key add` read nothing else.

**Fix.** For a name that the file does not know, `key add` asks every coordinator for its usage, and refuses one that has
made a stream. That also covers a keys file that was put back to an older copy. It costs those calls, and seconds if a
coordinator is frozen.

**What is left.** If the coordinators cannot be asked, it warns and adds the key, since keys must be made before a cluster
runs. It does not warn if it finds no cluster file, or if its own key may not see others' usage. A random owner for each
new key would need no calls. But `moehub erase NAME` finds an owner from the name alone, and would silently miss a user's
streams once the file had lost that number.

**Test.** `test_a_name_that_an_older_version_revoked_is_not_given_to_another_user`. Its case with the coordinator stopped is
expected to fail.
