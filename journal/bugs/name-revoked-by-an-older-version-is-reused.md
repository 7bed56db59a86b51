# A name that 0.7.0 revoked could be given to another user, who then read the former one's streams

Rank 2, fixed.

A review by a model read it in the code, and a test showed it. It needs a stream's id, and lasts until the former user's
streams expire, an hour by default.

**Cause.** A stream belongs to its key's name. `key add` refuses the names that the file lists as revoked, but 0.7.0 listed
none, and a file that is put back to an older copy has lost them too.

**First fix.** `key add` looked for the name in every coordinator's usage. If they could not say, it warned and added the key, and if a crash had lost
the name's only usage it did not even warn.

**Fix.** The cluster [keeps every name](../keys-as-cluster-state.md#names) that a key, a stream or usage has had. `key add` fails if it cannot ask, and a key
that was added without asking gets 401 if its name was another's.

**Cost.** Adding a key while a group is down takes `--offline`.

**Tests.** `test_a_name_that_an_older_version_revoked_is_not_given_to_another_user`, and `tests/cluster/access/test_keys_of_old_releases.py`.
